//! After checkpoints have stalled, the log's file is long, although a start may need next to nothing of it.

use std::process::Command;

use crate::rig::*;

const TEST: &str = "long_log::a_start_holds_only_what_no_checkpoint_covers";
const CHILD_DIR: &str = "RIGHTLINK_LONG_LOG_DIR";
/// Each takes a mebibyte and a little more, so some frames lie across the pieces in which the file is read.
const BATCHES: u64 = 128;
const UNCOVERED: u64 = 6;

fn large_batch(seq: u64) -> bytes::Bytes {
    noise(seq, 1 << 20)
}

pub fn peak_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() >> 10
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
fn a_start_holds_only_what_no_checkpoint_covers() {
    // The start has a process to itself, so that its memory can be measured.
    if let Some(dir) = std::env::var_os(CHILD_DIR) {
        let before = peak_mib();
        let (_open, recovered) = Rig::borrowed(dir.into()).open();
        let taken = peak_mib() - before;
        assert!(taken < BATCHES / 2, "the start took {taken} MiB");
        assert!(
            !recovered.damaged
                && recovered.log.into_iter().eq((BATCHES - UNCOVERED + 1..=BATCHES).map(large_batch))
        );
        return;
    }
    let rig = Rig::new();
    let (open, _) = rig.open();
    (1..=BATCHES).for_each(|seq| open.append(seq, large_batch(seq)));
    open.store(covering(BATCHES - UNCOVERED, Default::default()));
    drop(open);
    let mut child = Command::new(std::env::current_exe().unwrap());
    let output = child.args([TEST, "--exact"]).env(CHILD_DIR, &rig.dir).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && printed.contains("1 passed"), "{printed}");
}
