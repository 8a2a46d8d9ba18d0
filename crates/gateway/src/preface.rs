//! The settings with which a caller opens a connection of HTTP/2. hyper tells nothing of them, so the
//! [socket](crate::socket) keeps its first bytes.

use std::sync::{Mutex, MutexGuard};

const MAGIC: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEAD_BYTES: usize = 9;
const SETTING_BYTES: usize = 6;
/// gRPC's libraries send no more than eight settings.
const KEPT_BYTES: usize = MAGIC.len() + FRAME_HEAD_BYTES + 16 * SETTING_BYTES;

#[derive(Default)]
pub struct Preface(Mutex<Vec<u8>>);

impl Preface {
    /// Takes the next bytes from the caller.
    pub fn note(&self, bytes: &[u8]) {
        let mut kept = self.kept();
        let room = KEPT_BYTES - kept.len();
        kept.extend_from_slice(&bytes[..bytes.len().min(room)]);
    }

    /// Returns the value of a setting, if the caller has named one. Its settings precede its first request.
    pub fn setting(&self, id: u16) -> Option<u32> {
        let kept = self.kept();
        let (head, rest) = kept.strip_prefix(MAGIC)?.split_at_checked(FRAME_HEAD_BYTES)?;
        let length = u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize;
        let mut settings = rest.chunks_exact(SETTING_BYTES).take(length / SETTING_BYTES);
        let value = settings.find_map(|setting| setting.strip_prefix(&id.to_be_bytes()))?;
        value.try_into().ok().map(u32::from_be_bytes)
    }

    fn kept(&self) -> MutexGuard<'_, Vec<u8>> {
        self.0.lock().expect("a panic stops the process")
    }
}

#[test]
fn settings_are_read_wherever_they_are_split_and_only_from_the_first_frame() {
    let frame = [0, 0, 12, 4, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 0, 0, 4, 0, 16, 0, 0];
    let stream = [MAGIC, &frame, &[0, 5, 0, 0, 0, 1].repeat(30)].concat();
    for split in 0..stream.len() {
        let preface = Preface::default();
        preface.note(&stream[..split]);
        assert_eq!(preface.setting(4).is_some(), split >= MAGIC.len() + frame.len());
        preface.note(&stream[split..]);
        assert_eq!([2, 4, 5].map(|id| preface.setting(id)), [Some(0), Some(1 << 20), None]);
    }
}
