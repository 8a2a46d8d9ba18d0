//! Sharing the load among depots, and depots among scanners.

use crate::args::Shard;

/// Scanners to a client, at most. Beyond this, evenness is not worth the memory.
const MAX_CROWDING: usize = 4096;

/// What one generator does for one depot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Assignment {
    pub scanners: u64,
    pub operations: u64,
}

/// Gives the shard the same part of every depot. `clients` and `operations` are those of all shards together.
pub fn deal_evenly(clients: u32, operations: f64, shares: &[f64], shard: Shard) -> Vec<Assignment> {
    let operations = apportion((operations / f64::from(shard.count)) as u64, shares);
    let both = scanners(shard.part_of(clients), shares).into_iter().zip(operations);
    both.map(|(scanners, operations)| Assignment { scanners, operations }).collect()
}

/// Lines up all scanners by depot, and gives the shard one stretch of that line. Scanners work at about the same
/// pace, so the shards have about equal loads: a busy depot fills several, and quiet depots share one.
pub fn deal_by_depot(clients: u32, operations: f64, shares: &[f64], shard: Shard) -> Vec<Assignment> {
    let scanners = scanners(clients as usize, shares);
    let total: u64 = scanners.iter().sum();
    let [start, end] = [shard.index, shard.index + 1].map(|i| total * u64::from(i) / u64::from(shard.count));
    let mut first = 0;
    let assign = |(scanners, operations): (u64, u64)| {
        // The shard has this depot's scanners from `from` up to `to`, and their part of its operations.
        let [from, to] = [start, end].map(|place| place.saturating_sub(first).min(scanners));
        first += scanners;
        Assignment {
            scanners: to - from,
            operations: operations * to / scanners - operations * from / scanners,
        }
    };
    scanners.into_iter().zip(apportion(operations as u64, shares)).map(assign).collect()
}

/// Each depot's part of the traffic, the busiest first.
pub fn zipf_shares(depots: u32, exponent: f64) -> Vec<f64> {
    let weights = (1..=depots).map(|rank| f64::from(rank).powf(-exponent));
    let total: f64 = weights.clone().sum();
    weights.map(|weight| weight / total).collect()
}

/// Whole numbers in these proportions that add up to `total`, each within one of its due.
pub fn apportion(total: u64, shares: &[f64]) -> Vec<u64> {
    let (mut due, mut given) = (0.0, 0);
    let part = |(index, share): (usize, &f64)| {
        due += share * total as f64;
        let upto = if index + 1 == shares.len() { total } else { (due.round() as u64).min(total) };
        upto - std::mem::replace(&mut given, upto)
    };
    shares.iter().enumerate().map(part).collect()
}

/// How many scanners each depot gets.
///
/// Scanners work at about the same pace, so the quietest depot sets how many there must be: 1,150 for the
/// standard workload. If there are fewer clients, each does the work of several neighbouring scanners.
fn scanners(clients: usize, shares: &[f64]) -> Vec<u64> {
    let quietest = shares.iter().copied().fold(1.0, f64::min);
    let crowding = ((1.0 / quietest / clients as f64).ceil() as usize).clamp(1, MAX_CROWDING);
    apportion((clients * crowding) as u64, shares).into_iter().map(|count| count.max(1)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_by_depot_have_few_depots_and_equal_loads_that_add_up_to_the_whole() {
        let shares = zipf_shares(200, 0.99);
        let deal = |index, count| deal_by_depot(9000, 1e7, &shares, Shard { index, count });
        let shards: Vec<_> = (0..40).map(|index| deal(index, 40)).collect();
        for shard in &shards {
            assert_eq!(shard.iter().map(|depot| depot.scanners).sum::<u64>(), 225);
            assert!(shard.iter().map(|depot| depot.operations).sum::<u64>().abs_diff(250_000) < 5000);
        }
        for (depot, whole) in deal(0, 1).into_iter().enumerate() {
            let parts = shards.iter().map(|shard| shard[depot]).filter(|part| part.scanners > 0);
            assert_eq!(parts.clone().map(|part| part.operations).sum::<u64>(), whole.operations);
            assert!(parts.count() as u64 <= whole.scanners / 225 + 2);
        }
    }

    #[test]
    fn nine_thousand_scanners_work_at_about_the_same_pace() {
        let shares = zipf_shares(200, 0.99);
        assert!((0.16..0.175).contains(&shares[0]));
        let scanners = scanners(9000, &shares);
        assert_eq!(scanners.iter().sum::<u64>(), 9000);
        for (share, count) in shares.iter().zip(scanners) {
            assert!((0.85..1.15).contains(&(share * 9000.0 / count as f64)));
        }
    }
}
