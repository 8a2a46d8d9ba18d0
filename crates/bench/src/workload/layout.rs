//! Sharing the load among depots, and depots among scanners.

/// Scanners to a client, at most. Beyond this, evenness is not worth the memory.
const MAX_CROWDING: usize = 4096;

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
pub fn scanners(clients: usize, shares: &[f64]) -> Vec<u64> {
    let quietest = shares.iter().copied().fold(1.0, f64::min);
    let crowding = ((1.0 / quietest / clients as f64).ceil() as usize).clamp(1, MAX_CROWDING);
    apportion((clients * crowding) as u64, shares).into_iter().map(|count| count.max(1)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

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
