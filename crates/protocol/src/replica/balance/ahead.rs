//! Cutting ahead of an edge, so that what moves is a range which nobody uses yet.
//!
//! Keys are opaque, so they are read as fractions, and the edge is taken to go on at the pace that it had.

use rightlink_tree::Key;

/// In windows, from the middle of the last one. The cut and the handoff must be over by then.
const LEAD: f64 = 1.75;

/// `writes` are an edge's sampled keys, each with its age in windows.
pub fn cut(mut writes: Vec<(u32, &Key)>) -> Option<Key> {
    writes.sort();
    // The median, since a few keys are late or wrongly dated.
    let mut medians = writes.chunk_by(|a, b| a.0 == b.0).map(|window| window[window.len() / 2]);
    let ((new_age, new), (old_age, old)) = (medians.next()?, medians.next_back()?);
    let shared = new.iter().zip(old.iter()).take_while(|(a, b)| a == b).count().saturating_sub(4);
    let number =
        |key: &Key| u128::from_be_bytes(std::array::from_fn(|at| *key.get(shared + at).unwrap_or(&0)));
    let pace = number(new).checked_sub(number(old))? as f64 / f64::from(old_age - new_age);
    let ahead = number(new).checked_add((pace * (LEAD + f64::from(new_age - 1))) as u128)?;
    Some(Key::from(&[&new[..shared], &ahead.to_be_bytes()[..8]].concat()[..])).filter(|cut| cut > new)
}
