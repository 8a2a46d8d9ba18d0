//! What may commit an entry, and when a committed entry may be applied.

use bytes::Bytes;

use super::*;
use crate::Time;

const VOTERS: [MachineId; 3] = [MachineId(1), MachineId(2), MachineId(3)];
const LEADER: usize = 0;

/// Three voters, of which the first leads and has applied all that it has logged.
struct Group([(Consensus, Log); 3]);

impl Group {
    fn new() -> Group {
        let saved =
            Saved::founded(Membership { voters: VOTERS.into(), generation: 1, ..Membership::default() });
        let member = |id| Consensus::new(GroupId(1), id, Start(0), saved.clone(), &Limits::default());
        let mut group = Group(VOTERS.map(|id| (member(id), Log::new(LogSeq(0), &[]))));
        group.leader().campaign();
        group.exchange(&[0, 1, 2]);
        while group.leader().next_committed().is_some() {}
        assert!(group.leader().has_applied_own_term());
        group
    }

    fn leader(&mut self) -> &mut Consensus {
        &mut self.0[LEADER].0
    }

    fn propose_command(&mut self) -> Index {
        self.leader().propose(Payload::Commands(Bytes::from_static(b"x"))).unwrap()
    }

    /// Delivers messages until all is quiet. Only these members' disks sync.
    fn exchange(&mut self, syncing: &[usize]) {
        for side in (0..3).cycle().take(60) {
            let ((consensus, log), mut sent) = (&mut self.0[side], Vec::new());
            consensus.flush(log, |to, message| sent.push((to, message)));
            if syncing.contains(&side)
                && let Some(batch) = log.seal(Time::ZERO, Start(0), Vec::new)
            {
                log.handle_logged(batch.seq, Time::ZERO);
                consensus.handle_logged(batch.seq);
            }
            for (to, message) in sent {
                if let Some(receiver) = VOTERS.iter().position(|&voter| voter == to) {
                    self.0[receiver].0.step(VOTERS[side], message);
                }
            }
        }
    }
}

/// Rule 9.
#[test]
fn the_receipt_of_an_unproven_replica_commits_nothing() {
    let mut group = Group::new();
    let (index, term) = (group.propose_command(), group.leader().term());
    group.leader().handle_receipt(VOTERS[1], term, index);
    group.exchange(&[LEADER]);
    assert!(group.leader().committed() < index);
    group.exchange(&[LEADER, 1]);
    assert_eq!(group.leader().committed(), index);
}

/// A deposed leader follows the next one, which has committed another entry at the index of its last.
#[test]
fn a_commit_index_that_was_fetched_for_a_read_commits_only_the_leaders_own_entry() {
    let mut group = Group::new();
    let (index, term) = (group.propose_command(), group.leader().term());
    group.exchange(&[LEADER]);
    let (deposed, next_term) = (group.leader(), Term(term.0 + 1));
    deposed.follow(next_term, Some(VOTERS[1]));
    deposed.learn_committed(Position { term: next_term, index });
    assert!(deposed.next_committed().is_none());
    deposed.learn_committed(Position { term, index });
    assert_eq!(deposed.next_committed().map(|(applied, _)| applied), Some(index));
}

/// A restart must not take a leader back behind a membership that it has acted on.
#[test]
fn a_leader_waits_for_its_own_disk_before_it_applies_a_membership_but_not_a_command() {
    let mut group = Group::new();
    let next =
        Membership { learners: vec![MachineId(4)], generation: 2, ..group.leader().membership().clone() };
    let command = group.propose_command();
    let change = group.leader().propose(Payload::Membership(Box::new(next))).unwrap();
    group.exchange(&[1, 2]);
    assert_eq!(group.leader().committed(), change);
    let apply = |group: &mut Group| group.leader().next_committed().map(|(index, _)| index);
    assert_eq!([apply(&mut group), apply(&mut group)], [Some(command), None]);
    group.exchange(&[LEADER]);
    assert_eq!(apply(&mut group), Some(change));
}
