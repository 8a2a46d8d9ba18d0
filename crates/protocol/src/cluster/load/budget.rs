//! The time that all of a machine's leaders together may spend on building the parcel index and on paying its debts. That includes
//! storing what other machines have sorted.
//!
//! Work is counted in pages, and each page is followed by a rest. While the cluster has clients, the rest begins at its longest. It
//! shrinks for as long as that does no harm, and grows when requests queue or the cores are contended, as a congestion window would.
//! The cores count because the machine that suffers is often another one on the same computer. The work never stops.

use std::time::Duration;

use crate::Time;
use crate::env::Network;

/// The rest after a page in an idle cluster. That is less than the page takes.
const LEAST_REST: Duration = Duration::from_micros(125);
/// With clients, the work gets between a third and a fortieth of the thread, or as little as a quarter of that on a crowded computer.
const LEAST_REST_WITH_CLIENTS: Duration = Duration::from_millis(1);
const LONGEST_REST: Duration = Duration::from_millis(16);
const LONGEST_REST_IF_CROWDED: Duration = Duration::from_millis(64);
/// A tick changes the rest by one part in so many: under pressure, and otherwise.
const RETREAT_DIVISOR: u32 = 3;
const ADVANCE_DIVISOR: u32 = 16;
/// A machine that is woken late may make up for this much.
const CREDIT: Duration = Duration::from_millis(4);
/// Work that another machine has sent goes first, until the rest of so many pages is owed.
const OVERDRAFT_PAGES: u32 = 16;

/// See the [module](self).
#[derive(Default)]
pub struct Budget {
    rest: Duration,
    rests_until: Time,
    /// Work has had to wait since the last tick.
    was_wanted: bool,
    has_clients: bool,
}

impl Budget {
    pub fn tick(env: &mut Network) {
        let (load, limits) = (&env.load, &env.limits);
        let is_queueing = load.gauge.is_queueing(env.now, limits);
        // The groups' rates are no sign of clients, since entries count in them.
        let has_clients = is_queueing || load.loads.iter().any(|group| group.has_edges && group.rate >= 1.0);
        let is_pressed =
            is_queueing || load.gauge.is_strained(env.now) || env.health.waits_more_than_it_runs();
        let longest = if env.is_crowded { LONGEST_REST_IF_CROWDED } else { LONGEST_REST };
        let budget = &mut env.load.budget;
        let (rest, was_wanted) = (budget.rest, std::mem::take(&mut budget.was_wanted));
        budget.rest = match (has_clients, is_pressed, was_wanted) {
            (false, ..) => LEAST_REST,
            (true, true, _) => rest + rest / RETREAT_DIVISOR,
            (true, false, true) => rest - rest / ADVANCE_DIVISOR,
            // What is not used has not been shown to be harmless.
            (true, false, false) => rest + rest / ADVANCE_DIVISOR,
        };
        if has_clients {
            budget.rest = budget.rest.clamp(LEAST_REST_WITH_CLIENTS, longest);
        }
        budget.has_clients = has_clients;
    }

    /// Whether work may be done now. If not, the machine is woken when it may.
    pub fn allows(env: &mut Network) -> bool {
        let rests_until = env.load.budget.rests_until;
        if env.now < rests_until {
            env.load.budget.was_wanted = true;
            env.wake_at(rests_until);
        }
        env.now >= rests_until
    }

    /// Whether work that another machine has sent may be taken now.
    pub fn admits(env: &mut Network) -> bool {
        let budget = &mut env.load.budget;
        let admits = !budget.has_clients || budget.rests_until <= env.cx.now + OVERDRAFT_PAGES * budget.rest;
        budget.was_wanted |= !admits;
        admits
    }

    /// Notes work that has been done, and has the machine come back for more.
    pub fn spend(pages: usize, env: &mut Network) {
        let (now, budget) = (env.now, &mut env.load.budget);
        let unused = (now - budget.rests_until).saturating_sub(CREDIT);
        budget.rests_until = budget.rests_until + unused + budget.rest * pages as u32;
        env.wake_at(now);
    }

    /// Whether the work is much slower than it could be, for the sake of clients.
    pub fn gives_way(&self) -> bool {
        self.has_clients && self.rest > 2 * LEAST_REST_WITH_CLIENTS
    }

    /// Whether the cluster has clients, as far as this machine knows.
    pub fn has_clients(&self) -> bool {
        self.has_clients
    }
}
