//! A leader logs its group's members whenever the group may have gone back, so that it can begin a new [lineage](crate::state::Descent).

use rightlink_wire::Lineage;

use crate::Format;
use crate::base::identity::incarnation::IncarnationDigest;
use crate::env::Network;
use crate::message::heartbeat::RejoinPhase;
use crate::ops::{Command, Proposals};
use crate::replica::Core;
use crate::roster::is_roster_group;
use crate::state::Members;

/// Two histories that begin from one image differ by this much chance, even if their clocks show the same.
const CHANCE: u64 = 1 << 20;

pub struct MemberLog {
    logged: IncarnationDigest,
}

impl MemberLog {
    pub fn new(core: &Core) -> MemberLog {
        MemberLog { logged: core.state.ledger.ext.descent.digest() }
    }

    /// Proposes the members if they have changed. A new leader must call this before it proposes anything else.
    pub fn poll(&mut self, core: &Core, proposals: &mut Proposals, env: &mut Network) {
        let term = core.consensus.term();
        let digest = core.incarnations.digest().with_leaps_of(term);
        if digest == self.logged || env.format() < Format::V10 || is_roster_group(core.state.group()) {
            return;
        }
        self.logged = digest;
        let earliest = env.time_of_day.0.max(core.state.ledger.ext.descent.lineage().0);
        let next = Lineage(earliest.saturating_add(env.rng.u64(..CHANCE)));
        let is_proven = |voter| {
            voter == env.me || core.mates.live(voter, env).is_some_and(|it| it.ability == RejoinPhase::Proven)
        };
        let voters =
            core.consensus.membership().established_voters().map(|voter| (voter, is_proven(voter))).collect();
        let members = Members { incarnations: core.incarnations.to_save(), term, voters, next };
        proposals.push(&Command::NoteMembers(members.into()));
    }
}
