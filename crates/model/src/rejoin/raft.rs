//! Raft, with one entry a term. A step that is not possible returns `None`.

use super::{Flaw, Id, Inquiry, MAX_TERM, Rejoin, Set, Term, World};

/// The terms whose entries it holds. So the newer of two logs is the one with the higher last term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log(u8);

impl Log {
    pub fn has(self, term: Term) -> bool {
        self.0 & 1 << term != 0
    }

    pub fn terms(self) -> impl Iterator<Item = Term> {
        (1..=MAX_TERM as Term).filter(move |&term| self.has(term))
    }

    pub fn last(self) -> Term {
        self.terms().last().unwrap_or(0)
    }

    fn push(&mut self, term: Term) {
        self.0 |= 1 << term;
    }

    fn pop(&mut self) {
        self.0 &= !(1 << self.last());
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub term: Term,
    pub vote: Option<u8>,
    pub log: Log,
    /// It is known to have lost data.
    pub forgetful: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    #[default]
    Follower,
    Candidate {
        votes: Set,
    },
    Leader {
        acknowledged: Set,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub disk: Disk,
    /// The last entry would not survive a restart.
    pub unsynced: bool,
    pub role: Role,
    /// `None` once the disk is proven.
    pub inquiry: Option<Inquiry>,
    /// It is unproven, and a watermark says that it has forgotten nothing.
    pub fits_watermark: bool,
}

impl Replica {
    pub fn synced(&self) -> Disk {
        let mut disk = self.disk;
        if self.unsynced {
            disk.log.pop();
        }
        disk
    }

    /// Prepares to answer a request of `term`, unless that is past. A replica syncs before it promises.
    pub fn follow(&mut self, term: Term) -> Option<()> {
        if term > self.disk.term {
            (self.disk.term, self.disk.vote, self.role) = (term, None, Role::Follower);
        }
        self.unsynced = false;
        (term == self.disk.term).then_some(())
    }
}

impl Rejoin {
    pub(super) fn campaign(&self, world: &mut World, id: Id) -> Option<()> {
        let replica = &mut world.replicas[id];
        (replica.inquiry.is_none() && replica.disk.term < self.terms).then_some(())?;
        replica.follow(replica.disk.term + 1)?;
        (replica.disk.vote, replica.role) = (Some(id as u8), Role::Candidate { votes: Set::default() });
        Some(())
    }

    pub(super) fn vote(&self, world: &mut World, id: Id, candidate_id: Id) -> Option<()> {
        let [voter, candidate] = world.replicas.get_disjoint_mut([id, candidate_id]).ok()?;
        let Role::Candidate { votes } = &mut candidate.role else { return None };
        let Disk { term, log, .. } = candidate.disk;
        if voter.inquiry.is_some() {
            voter.goal().filter(|&goal| log.last() >= goal || self.has(Flaw::VotesForOlderLog))?;
        }
        voter.follow(term)?;
        if log.last() >= voter.disk.log.last() {
            votes.set(id, *voter.disk.vote.get_or_insert(candidate_id as u8) == candidate_id as u8);
        }
        Some(())
    }

    pub(super) fn win(&self, world: &mut World, id: Id) -> Option<()> {
        let replica = &mut world.replicas[id];
        matches!(replica.role, Role::Candidate { votes } if votes.len() + 1 >= self.majority())
            .then_some(())?;
        replica.disk.log.push(replica.disk.term);
        (replica.role, replica.unsynced) = (Role::Leader { acknowledged: Set::default() }, true);
        let earlier = world.history.elected[usize::from(replica.disk.term)].replace(replica.disk.log);
        world.history.elected_twice |= earlier.is_some();
        Some(())
    }

    pub(super) fn append(&self, world: &mut World, leader: Id, id: Id) -> Option<()> {
        let [leader, follower] = world.replicas.get_disjoint_mut([leader, id]).ok()?;
        let Role::Leader { acknowledged } = &mut leader.role else { return None };
        if follower.inquiry.is_some() {
            follower.goal()?;
        }
        follower.follow(leader.disk.term)?;
        (follower.disk.log, follower.role) = (leader.disk.log, Role::Follower);
        follower.prove_if_caught_up();
        acknowledged.set(id, follower.inquiry.is_none());
        Some(())
    }

    /// The leader's own disk need not be among the majority.
    pub(super) fn commit(&self, world: &mut World, id: Id) -> Option<()> {
        let leader = &world.replicas[id];
        let Role::Leader { acknowledged } = leader.role else { return None };
        (acknowledged.len() + usize::from(!leader.unsynced) >= self.majority()).then(|| {
            world.history.committed.push(leader.disk.term);
            world.history.committed_since_fault = true;
        })
    }
}
