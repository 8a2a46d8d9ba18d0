//! Cutting ahead of an edge, so that what moves is a range which nobody uses yet, and no request waits.
//!
//! Keys are opaque, so they are read as fractions, and the edge is taken to keep the pace that it had. A cut
//! that falls short only moves a few live leaves. One that is too far ahead is made again a little later.

use rightlink_tree::{Key, MAX_KEY_BYTES, first_bytes, shared_len};

/// In windows, from the middle of the last one. By then the cut and the handoff should be over, and the edge's clients
/// should have heard of them and connected to the new leader.
pub const LEAD: f64 = 3.5;
/// The clients hear of it within so many of those windows, so that their handshakes do not all come at once.
pub const NOTICE: f64 = 1.5;
/// An overloaded leader allows only for the cut and the handoff.
pub const LEAD_IN_A_HURRY: f64 = 1.0;
/// The cut, the offer, the entry that lets go, the payload and the entry that takes it over each wait for a round of messages.
pub const ROUNDS_A_MOVE: u32 = 5;
/// Of the eight bytes that are read as a number, so many come before the first that has changed.
const CARRY_BYTES: usize = 3;

/// Returns where writes will be arriving after `lead` windows, if they advance steadily. Each comes with its age in windows.
pub fn cut(mut writes: Vec<(u32, &Key)>, lead: f64) -> Option<Key> {
    writes.sort();
    // The median, since a few keys are late or wrongly dated.
    let medians: Vec<_> = writes.chunk_by(|a, b| a.0 == b.0).map(|window| window[window.len() / 2]).collect();
    let [(new_age, new), _, .., (_, old)] = medians[..] else { return None };
    if !medians.is_sorted_by(|newer, older| newer.1 > older.1) {
        return None;
    }
    let kept = shared_len(new, old).saturating_sub(CARRY_BYTES);
    let number = |key: &Key| u64::from_be_bytes(first_bytes(&key[kept..]));
    // The median again, since keys that are text leap whenever a digit carries.
    let step = |pair: &[(u32, &Key)]| {
        (number(pair[0].1) - number(pair[1].1)) as f64 / f64::from(pair[1].0 - pair[0].0)
    };
    let mut paces: Vec<f64> = medians.windows(2).map(step).collect();
    paces.sort_by(f64::total_cmp);
    let pace = paces[(paces.len() - 1) / 2];
    let ahead = number(new).saturating_add((pace * (lead + f64::from(new_age - 1))) as u64);
    let mut cut = [&new[..kept], &ahead.to_be_bytes()].concat();
    // It becomes a fence, and so a cursor. If that were too long to be sent back, no scan could get past it.
    cut.truncate(MAX_KEY_BYTES);
    Some(Key::from(&cut[..])).filter(|cut| cut > new)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(micros: u64) -> Key {
        Key::from(&[&7u32.to_be_bytes()[..], &micros.to_be_bytes(), b"parcel"].concat()[..])
    }

    /// The times written in each window, oldest first.
    fn cut_after(windows: &[&[u64]]) -> Option<Key> {
        let aged = windows.iter().rev().zip(1..);
        let keys: Vec<_> =
            aged.flat_map(|(times, age)| times.iter().map(move |&at| (age, key(at)))).collect();
        cut(keys.iter().map(|(age, key)| (*age, key)).collect(), 1.75)
    }

    #[test]
    fn the_cut_keeps_the_pace_whatever_stray_keys_arrive() {
        let cut = cut_after(&[&[1000], &[5, 2000, 2001], &[2999, 3000, u64::MAX]]).unwrap();
        assert!(key(4700) < cut && cut < key(4800), "{cut:?}");
    }

    #[test]
    fn one_leap_does_not_set_the_pace() {
        let cut = cut_after(&[&[1000], &[2000], &[90_000], &[91_000]]).unwrap();
        assert!(key(92_700) < cut && cut < key(92_800), "{cut:?}");
    }

    #[test]
    fn writes_that_stand_still_or_jump_about_have_no_ahead() {
        assert_eq!(cut_after(&[&[1000], &[1000], &[1000]]), None);
        assert_eq!(cut_after(&[&[1000], &[9000], &[3000]]), None);
        assert_eq!(cut_after(&[&[3000], &[2000], &[1000]]), None);
    }
}
