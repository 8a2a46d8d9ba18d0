//! A machine's part in a [recovery](crate::recovery) from a lost majority.

use rightlink_tree::{Fences, GroupId};
use rightlink_wire::{FailureKind, Outcome};

use crate::Format;
use crate::admin::{AdminReply, Position};
use crate::base::identity::history::History;
use crate::env::{Context, Network};
use crate::machine::Machine;
use crate::machine::operator::{Sequel, invalid, readable};
use crate::machine::replicas::Replicas;
use crate::message::query::Ask;
use crate::ops::identity::recover;
use crate::persist::{LogRecord, Unread};
use crate::recovery::{GroupRequest, Listing, RecoveryReply, RecoveryRequest};
use crate::replica::Replica;
use crate::roster::{Change, Roster};
use crate::state::HangSearch;

impl Machine {
    /// Answers a request of a recovery, or says which group must.
    pub(crate) fn recover(&mut self, request: RecoveryRequest) -> Result<Sequel, Outcome> {
        Ok(match request {
            RecoveryRequest::Fork(request) => self.obey_fork(request)?,
            RecoveryRequest::KeepRoster(roster) => self.keep_roster(*roster)?,
            RecoveryRequest::Begin(loss) => Sequel::Search(Ask::Roster(Change::BeginRecovery(loss))),
            RecoveryRequest::Conclude(run) => Sequel::Search(Ask::Roster(Change::ConcludeRecovery(run))),
            RecoveryRequest::Live(
                _,
                GroupRequest::Mend(_) | GroupRequest::List(Listing::ForMerge { .. }),
            ) if self.env.format() < Format::V10 => {
                return Err(invalid("a merge by revisions needs format 10"));
            }
            RecoveryRequest::Live(_, GroupRequest::List(Listing::Roster))
                if self.env.format() < Format::V11 =>
            {
                return Err(invalid("a confirmed read of the roster needs format 11"));
            }
            RecoveryRequest::Doubts(group, from) => {
                let doubts =
                    survivor(group, &mut self.replicas, &self.env)?.read_doubts(&from, &mut self.env);
                Sequel::Reply(AdminReply::Recovery(doubts.ok_or_else(still_reading)?))
            }
            RecoveryRequest::Settle { group, word, saves } => {
                let replica = survivor(group, &mut self.replicas, &self.env)?;
                replica.settle(word, saves, &mut self.env).ok_or_else(still_reading)?;
                Sequel::Reply(AdminReply::Done)
            }
            RecoveryRequest::Live(group, request) => Sequel::Search(Ask::Recover(group, Box::new(request))),
            RecoveryRequest::Note(run, finding) => {
                Sequel::Search(Ask::Roster(Change::NoteRecovery(run, finding)))
            }
            RecoveryRequest::Remains(group, keys, seen) => self.read_remains(group, keys, seen)?,
            RecoveryRequest::OlderCopy(group, keys, history) => {
                self.read_older_copy(group, &keys, &history)?
            }
            RecoveryRequest::NoteSalvage(read, endings) => {
                Sequel::Search(Ask::Roster(Change::NoteSalvage(read, endings)))
            }
            RecoveryRequest::Adopted(salvaged) => {
                self.replicas.iter_mut().for_each(|replica| replica.prune_stash(&salvaged));
                Sequel::Reply(AdminReply::Done)
            }
            RecoveryRequest::Discard(group) => self.discard(group)?,
            RecoveryRequest::SoundPart(group, keys) => self.read_sound_part(group, &keys, false)?,
            RecoveryRequest::SoundPartOfRemains(group, keys) => self.read_sound_part(group, &keys, true)?,
            RecoveryRequest::History(group) => {
                let history = replica_to_read(group, &self.replicas, &self.env)?.core().consensus.history();
                Sequel::Reply(AdminReply::Recovery(RecoveryReply::History(history.clone())))
            }
        })
    }

    /// A roster usually reaches the disk with some later checkpoint. This one goes through the log, so that the
    /// machine can say when no restart will bring back the groups that it retires.
    fn keep_roster(&mut self, roster: Roster) -> Result<Sequel, Outcome> {
        if roster.cluster != self.env.roster.cluster {
            return Err(invalid(format!("this machine belongs to cluster {}", self.env.roster.cluster)));
        }
        let own = &self.env.roster;
        if roster.is_claim() && roster.edition >= own.edition && !own.may_follow(&roster) {
            return Err(invalid("the recovery goes on from an older roster than this machine has"));
        }
        if self.env.roster.has_forked_from(roster.edition, roster.ancestry()) {
            return Err(invalid("this machine has another history of the roster"));
        }
        if roster.has_overlooked_machine(self.env.me) {
            return Err(invalid(
                "this machine was admitted by a roster of which this recovery has not heard",
            ));
        }
        let wanted = roster.edition;
        self.adopt_roster(roster);
        let env = &mut self.env;
        let logged = self.logged_roster.filter(|&(edition, _)| edition >= wanted).unwrap_or_else(|| {
            (env.roster.edition, env.storage.log.append(&LogRecord::Roster(Box::new((*env.roster).clone()))))
        });
        self.logged_roster = Some(logged);
        if logged.1 > env.storage.log.synced() {
            return Err(Outcome::failed(FailureKind::Busy, "the machine has not synced the roster yet"));
        }
        Ok(Sequel::Reply(AdminReply::Done))
    }

    /// Drops an unsalvaged replica. If the machine crashes before that is synced, the replica is reported again.
    fn discard(&mut self, group: GroupId) -> Result<Sequel, Outcome> {
        match self.replicas.get(group).map(|replica| is_left_to_operator(replica, &self.env)) {
            Some(true) => {
                self.replicas.drop_replica(group, &mut self.env);
                // A member of a live group begins again with an empty replica.
                self.replicas.follow_roster(&mut self.env);
            }
            Some(false) => return Err(invalid(format!("the replica of group {group} is not unsalvaged"))),
            // The request was sent twice.
            None => {}
        }
        Ok(Sequel::Reply(AdminReply::Done))
    }

    fn read_older_copy(
        &mut self,
        group: GroupId,
        keys: &Fences,
        history: &History,
    ) -> Result<Sequel, Outcome> {
        let part =
            replica_to_read(group, &self.replicas, &self.env)?.read_older_copy(keys, history, &mut self.env);
        self.reply_with_sound_part(part)
    }

    /// What is read as remains is put in order with no other replica's pages, so it may be of any history.
    fn read_sound_part(
        &mut self,
        group: GroupId,
        keys: &Fences,
        as_remains: bool,
    ) -> Result<Sequel, Outcome> {
        let remains = self.replicas.get(group).filter(|replica| as_remains && replica.is_halted());
        let replica = remains.map_or_else(|| replica_to_read(group, &self.replicas, &self.env), readable)?;
        let state = &replica.core().state;
        let search = if as_remains { HangSearch::Brief } else { HangSearch::Thorough };
        let mut part = recover::read_sound_part(keys, search, &state.nodes, &mut self.env.storage.pages);
        if replica.is_halted() {
            part = part.map(|part| {
                recover::without_index_entries(
                    part,
                    &state.ledger,
                    &state.staged,
                    self.env.roster.parcel_index(),
                )
            });
        }
        self.reply_with_sound_part(part)
    }

    fn reply_with_sound_part(&self, part: Result<RecoveryReply, Unread>) -> Result<Sequel, Outcome> {
        if self.env.storage.pages.may_have_stalled() {
            return Err(Outcome::failed(FailureKind::Busy, "the machine's disk may have stalled"));
        }
        part.map(|part| Sequel::Reply(AdminReply::Recovery(part)))
            .map_err(|_| Outcome::failed(FailureKind::Busy, "the machine is still reading its copy"))
    }

    fn read_remains(&mut self, group: GroupId, keys: Fences, seen: Position) -> Result<Sequel, Outcome> {
        self.replicas.prepare_salvage(group, &mut self.env);
        let is_lost = self.env.roster.salvaged_up_to(group).is_some();
        let replica =
            self.replicas.get_mut(group).filter(|replica| is_lost || is_left_to_operator(replica, &self.env));
        let replica =
            replica.ok_or_else(|| invalid(format!("this machine has no remains of group {group}")))?;
        if replica.core().consensus.last() < seen {
            return Err(invalid(format!(
                "this machine holds less of group {group} than it did. Check its volume"
            )));
        }
        // Reading halts it, and a live group cannot dismiss it after that. So it must be reported until the save is finished.
        if !replica.is_halted() && !self.env.roster.has_removed_group(group) {
            replica.keep(&mut self.env.storage);
        }
        if replica.awaits_word(&self.env) {
            return Err(invalid(format!(
                "this machine has conditional writes of group {group} that may have failed. Run the command again, with this release"
            )));
        }
        replica.read_remains(keys, &mut self.env).map(Sequel::Answer).ok_or_else(still_reading)
    }
}

/// Returns the machine's replica of a group that a recovery is about to salvage.
fn survivor<'a>(
    group: GroupId,
    replicas: &'a mut Replicas,
    env: &Context,
) -> Result<&'a mut Replica, Outcome> {
    let replica = replicas.get_mut(group).filter(|_| env.roster.is_salvaging(group));
    let replica = replica.ok_or_else(|| invalid(format!("this machine has no remains of group {group}")))?;
    if replica.is_halted() { Ok(replica) } else { Err(still_reading()) }
}

fn still_reading() -> Outcome {
    Outcome::failed(FailureKind::Busy, "the machine is still reading what is left of the group")
}

/// Whether an operator may save or discard the replica. A drained machine cannot know whether any member is left to dismiss it.
fn is_left_to_operator(replica: &Replica, env: &Network) -> bool {
    replica.is_unsalvaged(env) || env.roster.has_removed_machine(env.me)
}

/// Returns the replica of `group`, unless the group lives on with another history. Its pages are dated by its own log, and
/// so could not be put in order with those of the other replicas.
fn replica_to_read<'a>(
    group: GroupId,
    replicas: &'a Replicas,
    env: &Network,
) -> Result<&'a Replica, Outcome> {
    let replica = replicas
        .get(group)
        .ok_or_else(|| invalid(format!("this machine has no replica of group {group}")))?;
    if replica.is_kept() || (!replica.is_halted() && replica.has_other_history(env)) {
        return Err(invalid(format!(
            "this machine has another history of group {group}, and no older copy. To go on without it, stop it, and \
             ask `rightlink status` again"
        )));
    }
    readable(replica)
}
