//! Connects the clients before the clock starts.

use std::time::{Duration, Instant};

use rightlink_wire::Op;

use crate::BenchError;
use crate::driver::{Driver, Ticket};

/// Few enough that no machine's queue of new connections overflows.
const AT_ONCE: usize = 32;
/// Clients that have not had their turn by then connect when they first need to.
const PATIENCE: Duration = Duration::from_secs(30);
/// A dial that takes longer than this after the last greeting probably leads to a machine that is down.
const LAST_DIALS: Duration = Duration::from_secs(10);

/// Leaves each client connected to the machine that it will use, with a route and a stamp. Its first lookup may go
/// to any machine and teaches it the route, and only its second makes it dial the leader. The `old_reads` make it dial its spare.
pub fn warm_up(
    driver: &mut impl Driver,
    greetings: &[(usize, Op)],
    old_reads: impl Iterator<Item = (usize, Op)>,
) -> Result<(), BenchError> {
    greet(driver, greetings.iter().cloned())?;
    // The cluster has answered, so a failure from here on is a matter for the measurement.
    let _ = greet(driver, greetings.iter().cloned().chain(old_reads));
    // A lookup goes another way if its dial is slow. The handshakes that are left would compete with the measured load.
    let deadline = Instant::now() + LAST_DIALS;
    while driver.is_dialing() && Instant::now() < deadline {
        driver.wait(deadline, &mut Vec::new());
    }
    Ok(())
}

/// Sends each client its greeting. Some may fail, as they will if a range is down, but not all.
pub fn greet(
    driver: &mut impl Driver,
    greetings: impl IntoIterator<Item = (usize, Op)>,
) -> Result<(), BenchError> {
    let deadline = Instant::now() + PATIENCE;
    let mut greetings = greetings.into_iter().enumerate();
    let (mut under_way, mut answered) = (0, false);
    let (mut completions, mut failure) = (Vec::new(), None);
    loop {
        let now = Instant::now();
        let hopeless = !answered && failure.is_some();
        let room = if now < deadline && !hopeless { AT_ONCE - under_way } else { 0 };
        for (ticket, (client, op)) in greetings.by_ref().take(room) {
            driver.submit(now, client, Ticket(ticket), op);
            under_way += 1;
        }
        if under_way == 0 {
            return failure
                .filter(|_| hopeless)
                .map_or(Ok(()), |failure| Err(BenchError::Unreachable(failure)));
        }
        driver.wait(now + PATIENCE, &mut completions);
        under_way -= completions.len();
        for completion in completions.drain(..) {
            match completion.result {
                Ok(_) => answered = true,
                Err(cause) => failure = Some(cause),
            }
        }
    }
}
