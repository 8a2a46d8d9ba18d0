//! A machine that is in no cluster yet. It never founds one by itself: it is told to, or is admitted to one.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use rightlink_access::Credentials;
use rightlink_protocol::admin::{AdminReply, AdminRequest, ShardOffer};
use rightlink_protocol::roster::{Applicant, Roster};
use rightlink_protocol::{ClusterId, codec};
use rightlink_wire::{Address, FailureKind, Op, Outcome, Request, Response};

use crate::identity::directory::Directory;
use crate::identity::file::{Identity, Owner};
use crate::identity::join::{Invitation, Joiner};
use crate::runtime::notice::Caller;

/// An applicant that has not asked again for so long has probably stopped.
const APPLICATION_LASTS: Duration = Duration::from_secs(5);
const MAX_APPLICANTS: usize = 16 * 1024;
const MAX_CALLERS: usize = 256;

pub struct Waiting {
    me: Applicant,
    owner: Option<Owner>,
    /// The only cluster that the operator allows it to enter.
    cluster: Option<ClusterId>,
    /// The cluster that it has begun to enter, by applying to it or by founding it.
    chosen: Arc<OnceLock<ClusterId>>,
    seeds: Vec<Address>,
    offer: ShardOffer,
    /// Its directory lists the names that a cluster which this machine founds must revoke.
    credentials: Option<Credentials>,
    /// The cluster for which this process last wrote a draft.
    drafted: Option<ClusterId>,
    applicants: BTreeMap<Address, (Applicant, Instant)>,
    /// Founders start moments apart. Keeping the calls of the early ones saves their first envelopes.
    callers: VecDeque<Caller>,
    joiner: SyncSender<Invitation>,
}

pub enum Answer {
    Reply(Outcome),
    /// Write a [draft](crate::identity::draft) as this machine, and then reply that it is done.
    Draft(Box<Identity>),
    /// Become this machine, and then reply that it is done.
    Found(Box<Identity>),
}

impl Waiting {
    pub fn begin(joiner: Joiner, offer: ShardOffer) -> io::Result<Waiting> {
        match joiner.owner {
            None => {
                tracing::info!(event = "waiting", address = %joiner.applicant.address, "waiting to join a cluster or found one")
            }
            Some(Owner { cluster, machine }) => tracing::warn!(
                event = "identity_lost",
                "the identity file of {machine} is missing or damaged; waiting to rejoin cluster {cluster}"
            ),
        }
        let (me, owner) = (joiner.applicant.clone(), joiner.owner);
        Ok(Waiting {
            me,
            owner,
            cluster: joiner.cluster.get().copied(),
            chosen: joiner.cluster.clone(),
            seeds: joiner.seeds.clone(),
            offer,
            credentials: joiner.guard.as_ref().map(|guard| guard.credentials().clone()),
            drafted: None,
            applicants: BTreeMap::new(),
            callers: VecDeque::new(),
            joiner: joiner.spawn()?,
        })
    }

    pub fn handle_caller(&mut self, caller: Caller, directory: &Directory) {
        let mut drafts = directory.drafts().unwrap_or_default().into_iter().map(|draft| draft.cluster);
        let drafted = drafts.find(|&cluster| cluster == caller.cluster);
        // If the joiner has its hands full, this caller will call again.
        let _ = self.joiner.try_send(Invitation { from: caller.hello.address.clone(), drafted });
        self.callers.retain(|earlier| !earlier.is_repeated_by(&caller));
        self.callers.push_front(caller);
        self.callers.truncate(MAX_CALLERS);
    }

    /// Says whether the directory holds data whose identity was lost.
    pub fn has_data(&self) -> bool {
        self.owner.is_some()
    }

    pub fn take_callers(&mut self) -> VecDeque<Caller> {
        std::mem::take(&mut self.callers)
    }

    pub fn answer(&mut self, now: Instant, op: &Op, directory: &Directory) -> Answer {
        if *op == Op::from(&AdminRequest::Drafts) {
            return self.list_drafts(directory);
        }
        if let Some(Owner { cluster, .. }) = self.owner {
            let message = format!(
                "{} holds data of cluster {cluster} and is waiting to rejoin it. Nothing was changed. Start \
                 it with --join and the address of another member.",
                self.me.address
            );
            return failed(FailureKind::Busy, message);
        }
        if let Some(cluster) = self.cluster {
            let message = format!(
                "{} was given the id {cluster}, in --join or --cluster-id, and is waiting to join that cluster. \
                 Nothing was changed.",
                self.me.address
            );
            return failed(FailureKind::Busy, message);
        }
        let Op::Admin(request) = op else { return self.not_yet() };
        match codec::decode(request) {
            // `init` asks this first, and so stops before it has founded anything on other machines.
            Ok(AdminRequest::Roster) => match self.chosen.get() {
                Some(&cluster) => self.is_joining(cluster),
                None => self.list(now),
            },
            Ok(AdminRequest::Seeds) => Answer::Reply(admin_outcome(&AdminReply::Seeds(self.seeds.clone()))),
            Ok(AdminRequest::RevokedAtFounding) => self.list_revoked(),
            Ok(AdminRequest::Shards) => Answer::Reply(admin_outcome(&AdminReply::Shards(self.offer))),
            Ok(AdminRequest::Join(applicant)) => {
                self.note(now, applicant);
                self.list(now)
            }
            // This machine cannot know that the caller is revoked, and its peers would take a later edition for news.
            Ok(AdminRequest::Found(roster) | AdminRequest::Draft(roster))
                if let Err(problem) = roster.validate_founding() =>
            {
                failed(FailureKind::Invalid, problem)
            }
            Ok(AdminRequest::Draft(roster)) => self.draft(*roster),
            Ok(AdminRequest::Found(roster)) => self.found(*roster),
            Ok(_) => self.not_yet(),
            Err(error) => failed(FailureKind::Invalid, format!("the admin request is malformed: {error}")),
        }
    }

    fn note(&mut self, now: Instant, applicant: Applicant) {
        // A seed may be this very machine under another name.
        if applicant.address != self.me.address && self.applicants.len() < MAX_APPLICANTS {
            self.applicants.insert(applicant.address.clone(), (applicant, now));
        }
    }

    fn list(&mut self, now: Instant) -> Answer {
        self.applicants.retain(|_, (_, asked_at)| now - *asked_at < APPLICATION_LASTS);
        let others = self.applicants.values().map(|(applicant, _)| applicant);
        let all = [&self.me].into_iter().chain(others).cloned().collect();
        Answer::Reply(admin_outcome(&AdminReply::Waiting(all)))
    }

    fn list_revoked(&self) -> Answer {
        match self.credentials.as_ref().map(Credentials::revoked_names).transpose() {
            Ok(names) => {
                Answer::Reply(admin_outcome(&AdminReply::RevokedAtFounding(names.unwrap_or_default())))
            }
            Err(error) => failed(
                FailureKind::Invalid,
                format!("{} cannot read its revoked names: {error}", self.me.address),
            ),
        }
    }

    /// This is how `status` tells a founder that has yet to enter its cluster from a member that has lost its disk.
    fn list_drafts(&self, directory: &Directory) -> Answer {
        let may_enter = |cluster: &ClusterId| self.chosen.get().is_none_or(|chosen| chosen == cluster);
        match directory.drafts() {
            Ok(drafts) => {
                let clusters = drafts.iter().map(|draft| draft.cluster).filter(may_enter).collect();
                Answer::Reply(admin_outcome(&AdminReply::Drafts(clusters)))
            }
            Err(error) => failed(
                FailureKind::Invalid,
                format!("{} cannot read its directory: {error}", self.me.address),
            ),
        }
    }

    /// A draft binds the machine to nothing, so an `init` that is interrupted can be run again.
    fn draft(&mut self, roster: Roster) -> Answer {
        let cluster = roster.cluster;
        match (self.chosen.get().copied(), Identity::within(roster, &self.me.address)) {
            (Some(chosen), _) => self.is_joining(chosen),
            (None, None) => self.is_unlisted(),
            // The request was repeated, because the disk is slow.
            (None, Some(_)) if self.drafted.replace(cluster) == Some(cluster) => {
                Answer::Reply(admin_outcome(&AdminReply::Done))
            }
            (None, Some(identity)) => Answer::Draft(Box::new(identity)),
        }
    }

    fn found(&self, roster: Roster) -> Answer {
        let address = &self.me.address;
        let cluster = roster.cluster;
        match Identity::within(roster, address) {
            // A founder may have heard of the new cluster from another founder already.
            Some(identity) => match *self.chosen.get_or_init(|| cluster) {
                chosen if chosen == cluster => Answer::Found(Box::new(identity)),
                chosen => self.is_joining(chosen),
            },
            None => self.is_unlisted(),
        }
    }

    fn is_unlisted(&self) -> Answer {
        let message =
            format!("the roster does not list this machine, {}. Nothing was changed.", self.me.address);
        failed(FailureKind::Invalid, message)
    }

    fn is_joining(&self, cluster: ClusterId) -> Answer {
        let message = format!(
            "{} is waiting to be admitted to cluster {cluster}, and founds no other. Nothing was changed.",
            self.me.address
        );
        failed(FailureKind::Busy, message)
    }

    fn not_yet(&self) -> Answer {
        if let Some(&cluster) = self.chosen.get() {
            return self.is_joining(cluster);
        }
        let message = format!(
            "{} is waiting to join a cluster, or for `rightlink init` to found a new one",
            self.me.address
        );
        failed(FailureKind::Busy, message)
    }
}

/// Refuses a request on a connection that was greeted while the machine was still waiting. Its client has not
/// heard which cluster the machine has entered, and may belong to another.
pub fn greet_again(request: &Request) -> Response {
    let message = "this machine has entered a cluster since the connection was made. Nothing was changed.";
    Response::plain(request.id, Outcome::failed(FailureKind::Busy, message))
}

pub fn admin_outcome(reply: &AdminReply) -> Outcome {
    Outcome::Admin(codec::encode(reply).into())
}

fn failed(kind: FailureKind, message: String) -> Answer {
    Answer::Reply(Outcome::failed(kind, message))
}
