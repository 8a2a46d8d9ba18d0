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
use super::{Consent, Doubtful, Plan, RunId, revert, steps};
use crate::admin::{AdminReply, AdminRequest};
use crate::roster::Ranges;
use crate::{Limits, Time};

/// One run of a recovery. To interrupt it, drop it.
pub struct Procedure {
    link: Link,
    steps: Pin<Box<dyn Future<Output = Result<(), Failure>>>>,
}

/// What the operator gives up beyond the lost groups' absent disks. Without these, a run stops rather than do so.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Waivers {
    /// Survivors that an earlier run found, and that are now silent or hold less.
    pub without: Vec<Address>,
    /// The leaves that an earlier run has reported as unreadable, if they still are.
    pub unreadable: bool,
}

/// What the caller must do before it polls again.
#[derive(Debug)]
pub enum Action {
    /// Send each request once, and pass the results to [`Procedure::handle_replies`] in the same order.
    Ask(Vec<(Address, AdminRequest)>),
    Wait(Duration),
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
    /// The run is about to carry this out. Nothing has been changed yet.
    Planned(Plan),
    /// The lost groups are retired for good, and this group is to take their keys.
    Retired { successor: GroupId },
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
    /// Prepares to give up the `lost` groups of the cluster to which the `seeds` belong. All the seeds must answer,
    /// and no other run may have this `id`. Other members of the lost groups are waited for until `grace` has passed.
    pub fn new(
        id: RunId,
        lost: Vec<GroupId>,
        seeds: Vec<Address>,
        waivers: Waivers,
        grace: Duration,
        limits: &Limits,
    ) -> Procedure {
        let link = Link::default();
        let steps = steps::run(
            link.clone(),
            id,
            lost.into_iter().collect(),
            seeds,
            waivers,
            grace,
            limits.piece_bytes,
        );
        Procedure { link, steps: Box::pin(steps) }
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

    /// Runs until the next action. The time only decides when to give up waiting.
    pub fn poll(&mut self, now: Time) -> Action {
        self.link.set_time(now);
        match self.steps.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(result) => Action::Finish(result),
            Poll::Pending => self.link.take_action(),
        }
    }
}
