//! Guessing where the next link's changes are, so that they can be read side by side.

use std::collections::BTreeSet;

use rightlink_tree::Key;
use rightlink_wire::{depot_and_time, series_from, split_timed, time_bound};

/// Each may leave a piece in the cursor.
const MOST_CUTS: usize = 96;
/// A busy depot gets so many cuts for each part that it has filled, and two of them enclose half a part.
const CUTS_AHEAD: u64 = 4;

/// Returns keys that should divide the changes evenly, given the first keys of the last link's parts, which are of equal size.
/// A depot that filled several will go on at later times, and at about the same pace.
pub fn cuts_after(lows: &[&Key]) -> BTreeSet<Key> {
    let mut cuts = Vec::new();
    for run in lows.chunk_by(|a, b| series_from(a) == series_from(b)) {
        cuts.extend(run.iter().map(|&low| low.clone()));
        if let [.., earlier, last] = run
            && let (Some((_, earlier)), Some((prefix, last))) = (split_timed(earlier), split_timed(last))
        {
            let (depot, time) = depot_and_time(last);
            let step = time.saturating_sub(depot_and_time(earlier).1) / 2;
            let times =
                (1..=CUTS_AHEAD * run.len() as u64).map(|n| time.saturating_add(step.saturating_mul(n)));
            cuts.extend(times.map(|time| Key::from(&[prefix, &time_bound(depot, time)].concat()[..])));
        }
    }
    let stride = cuts.len() / MOST_CUTS + 1;
    cuts.into_iter().skip(1).step_by(stride).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_depot_is_divided_at_its_next_times() {
        let key = |(depot, time)| Key::from(&time_bound(depot, time)[..]);
        let lows = [(1, 100), (1, 120), (7, 100)].map(key);
        let expected = (120..=200).step_by(10).map(|time| (1, time)).chain([(7, 100)]);
        assert_eq!(cuts_after(&lows.each_ref()), expected.map(key).collect());
    }
}
