//! The copy of the log's last frame that the watermark keeps, so that the two files can be written at once.
//!
//! A crash can then leave the watermark one frame ahead of the log. A start completes the log from the copy, so the machine
//! still finds a watermark ahead only of a disk that has gone back.
//!
//! The watermark's disk is not meant for records: it may be neither encrypted nor erased with the data. So the copy is
//! encrypted with a key that only the log's head has, and that the next start replaces. No other log or run can open it.

use std::io;

use bytes::Bytes;
use rightlink_protocol::storage::LogSeq;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ring::rand::{SecureRandom, SystemRandom};
use serde::{Deserialize, Serialize};

use super::frame;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct CopyKey([u8; 16]);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FrameCopy {
    pub(super) first: LogSeq,
    encrypted_body: Bytes,
}

impl CopyKey {
    pub fn draw() -> io::Result<CopyKey> {
        let mut key = [0; 16];
        SystemRandom::new().fill(&mut key).map_err(|_| io::Error::other("no random numbers"))?;
        Ok(CopyKey(key))
    }

    pub fn copy<'a>(&self, first: LogSeq, batches: impl Iterator<Item = &'a [u8]> + Clone) -> FrameCopy {
        // A frame's header is longer than the tag that is appended here.
        let mut body = vec![0; frame::encoded_len(batches.clone())];
        let len = frame::encode_body(batches, &mut body);
        body.truncate(len);
        let sealed = self.cipher().seal_in_place_append_tag(nonce(first), Aad::empty(), &mut body);
        sealed.expect("a frame is far below the cipher's limit");
        FrameCopy { first, encrypted_body: body.into() }
    }

    /// Returns the copy's batches, if it was made with this key.
    pub fn open(&self, copy: &FrameCopy) -> Option<Vec<Bytes>> {
        let mut body = copy.encrypted_body.to_vec();
        let body = self.cipher().open_in_place(nonce(copy.first), Aad::empty(), &mut body).ok()?;
        Some(frame::batches(body)?.into_iter().map(Bytes::copy_from_slice).collect())
    }

    fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &self.0).expect("the key has the cipher's length"))
    }
}

/// No two frames of a run begin with the same batch.
fn nonce(first: LogSeq) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&first.0.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}
