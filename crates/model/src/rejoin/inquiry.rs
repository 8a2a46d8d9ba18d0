//! The others' word: how a replica with no mark to go by proves its disk.

use super::{Disk, Flaw, Id, MAX_REPLICAS, Rejoin, Replica, Role, Set, Term, World};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Inquiry {
    /// The first round is over, so no witness will count what this replica promised in an earlier start.
    fenced: bool,
    heard: Set,
    /// The witnesses that have restarted since they reported.
    stale: Set,
    forgetful: Set,
    highest_term: Term,
    last_entries: [Term; MAX_REPLICAS],
    /// Set once the reports suffice: the log that this replica must match.
    goal: Option<Term>,
}

impl Inquiry {
    /// The real replica drops the report, but only when it hears of the restart, which may be much later.
    pub fn handle_restart(&mut self, witness: Id) {
        self.stale.set(witness, self.fenced && self.heard.has(witness));
    }

    /// The goal, unless a witness is still to be asked again.
    pub fn settled_goal(&self) -> Option<Term> {
        self.goal.filter(|_| self.stale.len() == 0)
    }

    fn note(&mut self, witness: Id, report: Disk) {
        self.stale.set(witness, false);
        self.forgetful.set(witness, report.forgetful);
        self.highest_term = self.highest_term.max(report.term);
        self.last_entries[witness] = report.log.last();
    }
}

impl Replica {
    pub fn goal(&self) -> Option<Term> {
        self.inquiry?.goal
    }

    pub fn prove_if_caught_up(&mut self) {
        if self.goal().is_some_and(|goal| self.disk.log.last() >= goal) {
            self.prove();
        }
    }

    pub fn prove(&mut self) {
        (self.inquiry, self.fits_watermark, self.disk.forgetful) = Default::default();
    }

    /// `peer` has started again, so nothing that it said before may be counted.
    fn fence(&mut self, peer: Id) {
        match &mut self.role {
            Role::Follower => {}
            Role::Candidate { votes: promises } | Role::Leader { acknowledged: promises } => {
                promises.set(peer, false)
            }
        }
    }
}

impl Rejoin {
    /// A witness answers only a start that it knows to be the present one, so it has fenced off the last.
    pub(super) fn report(&self, world: &mut World, witness: Id, to: Id) -> Option<()> {
        let inquiry = world.replicas[to].inquiry?;
        let is_first = !inquiry.heard.has(witness) && (!inquiry.fenced || self.has(Flaw::OneMayBeSilent));
        if is_first && !self.has(Flaw::NoFence) {
            world.replicas[witness].fence(to);
        }
        let witnessing = &world.replicas[witness];
        let report = Disk { forgetful: self.may_have_forgotten(witnessing), ..witnessing.disk };
        self.hear(world, witness, to, report)
    }

    pub(super) fn hear(&self, world: &mut World, witness: Id, id: Id, report: Disk) -> Option<()> {
        let replica = &mut world.replicas[id];
        let may_have_forgotten = self.may_have_forgotten(replica);
        let inquiry = replica.inquiry.as_mut()?;
        inquiry.settled_goal().is_none().then_some(())?;
        inquiry.heard.set(witness, true);
        if inquiry.fenced || self.has(Flaw::OneRound) {
            inquiry.note(witness, report);
        }
        if inquiry.heard.len() + usize::from(self.has(Flaw::OneMayBeSilent)) < self.replicas - 1 {
            return Some(());
        }
        let lossy = inquiry.forgetful.len() + usize::from(may_have_forgotten);
        if !inquiry.fenced && !self.has(Flaw::OneRound) {
            *inquiry = Inquiry { fenced: true, ..Inquiry::default() };
        } else if lossy < self.majority() || self.has(Flaw::IgnoresForgetful) {
            inquiry.goal = inquiry.last_entries.iter().copied().max();
            self.abstain(replica, id);
        }
        Some(())
    }

    /// Once it has a goal, the replica gives up its vote in every term that it may have voted in.
    fn abstain(&self, replica: &mut Replica, id: Id) {
        let Some(Inquiry { goal: Some(_), highest_term, .. }) = replica.inquiry else { return };
        if replica.follow(highest_term).is_some() && !self.has(Flaw::VotesInReportedTerm) {
            replica.disk.vote.get_or_insert(id as u8);
        }
        replica.prove_if_caught_up();
    }
}
