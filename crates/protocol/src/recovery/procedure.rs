//! The recovery as a state machine with no I/O, which the command line and the simulator both drive.
//!
//! The steps are written as ordinary `async` functions, so that they read from top to bottom. They await nothing but
//! a [`Link`], which hands each [`Action`] to whoever polls the [`Procedure`]. No runtime is involved.

use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use rightlink_tree::{Fences, GroupId};
use rightlink_wire::Address;

use super::link::Link;
use super::{Consent, Doubt, Doubtful, ForkPlan, Plan, RunId, fork, revert, steps};
use crate::admin::{AdminReply, AdminRequest};
use crate::roster::Ranges;
use crate::{ClusterId, Time, TimeOfDay};

/// One run of a recovery. To interrupt it, drop it.
pub struct Procedure {
    link: Link,
    steps: Pin<Box<dyn Future<Output = Result<(), Failure>>>>,
}

/// What a run is given, apart from its subject.
#[derive(Clone, Debug)]
pub struct Options {
    /// No other run may have the same.
    pub id: RunId,
    /// The machines that the operator named. All must answer.
    pub seeds: Vec<Address>,
    pub waivers: Waivers,
    /// How long the run waits for other machines that may hold records.
    pub grace: Duration,
    /// Bounds the leaves that are adopted at once.
    pub piece_bytes: usize,
}

/// What the operator attests or gives up. A run stops rather than assume any of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Waivers {
    /// The absent members of the lost groups that the operator knows to be stopped. A fork needs no such word.
    pub stopped: Vec<Address>,
    /// Survivors that an earlier run found, and that are now silent or hold less.
    pub without: Vec<Address>,
    /// The leaves that an earlier run has reported as unreadable, if they still are.
    pub unreadable: bool,
    /// What becomes of the survivors' conditional writes that may have failed.
    pub doubtful: Option<Doubtful>,
    /// The clock of the operator's computer is true, whatever the machines' say.
    pub trusts_clock: bool,
}

/// What the caller must do before it polls again.
#[derive(Debug)]
pub enum Action {
    /// Send each request once, and pass the results to [`Procedure::handle_replies`] in the same order.
    Ask(Vec<(Address, AdminRequest)>),
    Wait(Duration),
    /// Find the latest of these nodes' clocks and your own, wait until the others have passed it, and give it to
    /// [`Procedure::handle_clocks`].
    AwaitClocks(Vec<Address>),
    /// Show this to the operator.
    Tell(Progress),
    /// The run is over, and must not be polled again.
    Finish(Result<(), Failure>),
}

/// What an operator is told as a run goes on.
#[derive(Clone, Debug)]
pub enum Progress {
    /// This machine may hold records of a lost group, and does not answer. They are given up unless it does so within `grace`.
    Silent { machine: Address, grace: Duration },
    /// This member of a lost group runs on an empty or an old disk. Its own is given up unless it is back within `grace`.
    Forgetful { machine: Address, grace: Duration },
    /// The groups were given up by a recovery that has ended. These keys may have lost writes in the last few.
    AlreadyOver(Vec<Ranges>),
    /// The run is about to rely on what these machines give it, and the caller must end it if one runs an earlier release. That
    /// would give conditional writes that may have failed. Nothing has been changed unless it `has_begun`.
    Reading { machines: Vec<Address>, has_begun: bool },
    /// The run is about to carry this out. Nothing has been changed yet.
    Planned(Plan),
    /// The lost groups are retired for good, and this group is to take their keys.
    Retired { successor: GroupId },
    /// A survivor has conditional writes of these keys, and does not know whether they were committed.
    InDoubt(Vec<Doubt>),
    /// The operator's word has been applied to so many such keys.
    Settled { keys: u64, word: Doubtful },
    /// These keys were the lost groups'. Writes to them may have been lost, and writes to no others.
    AtRisk(Vec<Fences>),
    /// The latest leaf for these keys cannot be read, so they stay refused.
    Unreadable(Fences),
    /// The latest leaf for these keys cannot be read, and is given up. Their records come from an older one, if there is one.
    GivenUp(Fences),
    /// This run has taken so many records from the survivors.
    Salvaged { records: u64 },
    /// So many records within these keys can be read, but a damaged page may have replaced or deleted them. Without a
    /// `choice` of the operator's, their leaf stays as it is.
    Doubtful { keys: Fences, records: u64, choice: Option<Doubtful> },
    /// This laggard does not answer, and the run goes on without its older copy, as the operator has allowed.
    OlderCopyGivenUp(Address),
    /// These machines do not answer. A fork leaves them behind unless they do so within `grace`.
    Awaiting { machines: Vec<Address>, grace: Duration },
    /// A fork is about to carry this out. Nothing has been changed yet.
    ForkPlanned(ForkPlan),
    /// The machines are in this cluster now. The caller must name it from here on, and named none before.
    Entered(ClusterId),
    /// These machines serve as this new cluster.
    Forked { cluster: ClusterId, machines: Vec<Address> },
}

/// Why a run ended early.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// It changed nothing.
    Refused(String),
    /// It may have done a part of its work. Another run goes on from there.
    Unfinished(String),
}

impl Procedure {
    /// Prepares to give up the `lost` groups of the cluster to which the seeds belong.
    pub fn accept_loss(lost: Vec<GroupId>, options: Options) -> Procedure {
        let link = Link::default();
        Procedure { steps: Box::pin(steps::run(link.clone(), lost.into_iter().collect(), options)), link }
    }

    /// Prepares to make a new cluster of the machines that are leaving theirs, which must be `old` if that is given. The new id,
    /// `cluster`, must be drawn at random.
    pub fn fork(old: Option<ClusterId>, cluster: ClusterId, options: Options) -> Procedure {
        let link = Link::default();
        Procedure { steps: Box::pin(fork::run(link.clone(), old, cluster, options)), link }
    }

    /// Prepares to give up the damaged pages of the leaves of `group` within `keys`. It keeps the writes that the `holders`
    /// can read and that are known to be the latest. The holders are the current replicas that answer, and there must be one
    /// at least. The `laggards` have fallen behind, and may have an older copy.
    pub fn revert_leaves(
        group: GroupId,
        keys: Fences,
        holders: Vec<Address>,
        laggards: Vec<Address>,
        consent: Consent,
    ) -> Procedure {
        let link = Link::default();
        let steps = revert::run(link.clone(), group, keys, holders, laggards, consent);
        Procedure { link, steps: Box::pin(async { steps.await.map_err(Failure::Unfinished) }) }
    }

    /// Takes the results of the last [`Action::Ask`]. An error says why a request failed, for the operator.
    pub fn handle_replies(&mut self, replies: Vec<Result<AdminReply, String>>) {
        self.link.handle_replies(replies);
    }

    /// Takes the result of the last [`Action::AwaitClocks`].
    pub fn handle_clocks(&mut self, time: Result<TimeOfDay, String>) {
        self.link.handle_clocks(time);
    }

    /// Runs until the next action. The time only decides when to give up waiting.
    pub fn poll(&mut self, now: Time) -> Action {
        self.link.set_time(now);
        match self.steps.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(result) => Action::Finish(result),
            Poll::Pending => self.link.take_action(),
        }
    }
}
