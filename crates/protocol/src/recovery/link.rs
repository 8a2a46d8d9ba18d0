//! How the steps of a recovery reach the cluster: by leaving an [`Action`] for the caller, and being polled again.

use std::cell::RefCell;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use rightlink_tree::GroupId;
use rightlink_wire::Address;

use super::{Action, GroupRequest, Progress, RecoveryRequest, Waivers};
use crate::admin::{AdminReply, AdminRequest};
use crate::{Time, TimeOfDay};

/// How long one step may fail before the run gives up.
pub const PATIENCE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(20);

/// A value, or a sentence that tells the operator why there is none.
pub type Attempt<T> = Result<T, String>;

/// A handle on the mailbox that the steps share with the procedure.
#[derive(Clone, Default)]
pub struct Link(Rc<RefCell<Mailbox>>);

#[derive(Default)]
struct Mailbox {
    now: Time,
    action: Option<Action>,
    replies: Vec<Attempt<AdminReply>>,
    time_of_day: Option<Attempt<TimeOfDay>>,
}

/// A request, and the machines to try it on, one after the other.
pub struct Call<'a> {
    pub to: &'a [Address],
    pub request: AdminRequest,
}

impl<'a> Call<'a> {
    pub fn new(to: &'a [Address], request: RecoveryRequest) -> Call<'a> {
        Call { to, request: AdminRequest::Recover(request) }
    }

    /// A call to the leader of a live group, through any of these machines.
    pub fn to_group(through: &'a [Address], group: GroupId, request: GroupRequest) -> Call<'a> {
        Call::new(through, RecoveryRequest::Live(group, request))
    }
}

impl Link {
    pub fn set_time(&self, now: Time) {
        self.0.borrow_mut().now = now;
    }

    pub fn take_action(&self) -> Action {
        self.0.borrow_mut().action.take().expect("the steps await nothing but the link")
    }

    pub fn handle_replies(&self, replies: Vec<Attempt<AdminReply>>) {
        self.0.borrow_mut().replies = replies;
    }

    pub fn handle_clocks(&self, time: Attempt<TimeOfDay>) {
        self.0.borrow_mut().time_of_day = Some(time);
    }

    /// See [`Action::AwaitClocks`].
    pub async fn await_clocks(&self, nodes: Vec<Address>) -> Attempt<TimeOfDay> {
        self.perform(Action::AwaitClocks(nodes)).await;
        self.0.borrow_mut().time_of_day.take().expect("the caller has read the clocks")
    }

    /// Returns the time of day for a new base of revisions. Only the operator's word lets it overrule a machine's clock.
    pub async fn time_for_base(&self, nodes: &[Address], waivers: &Waivers) -> Attempt<TimeOfDay> {
        let time = self.await_clocks(if waivers.trusts_clock { Vec::new() } else { nodes.to_vec() }).await;
        time.map_err(|reason| {
            format!("{reason}. If you know that this computer's clock is true, add --trust-clock instead")
        })
    }

    pub fn now(&self) -> Time {
        self.0.borrow().now
    }

    /// Returns at the next poll, by when the caller has carried out the action.
    async fn perform(&self, action: Action) {
        let mut action = Some(action);
        poll_fn(|_| {
            let Some(action) = action.take() else { return Poll::Ready(()) };
            self.0.borrow_mut().action = Some(action);
            Poll::Pending
        })
        .await
    }

    pub async fn tell(&self, progress: Progress) {
        self.perform(Action::Tell(progress)).await
    }

    /// Waits a moment.
    pub async fn wait(&self) {
        self.perform(Action::Wait(PAUSE)).await
    }

    /// Waits a moment before another try, or fails with `obstacle` if the deadline has passed.
    pub async fn pause(&self, deadline: Time, obstacle: String) -> Attempt<()> {
        if self.now() >= deadline {
            return Err(obstacle);
        }
        self.wait().await;
        Ok(())
    }

    /// Sends each request once.
    pub async fn ask(&self, requests: Vec<(Address, AdminRequest)>) -> Vec<Attempt<AdminReply>> {
        let count = requests.len();
        self.perform(Action::Ask(requests)).await;
        let replies = std::mem::take(&mut self.0.borrow_mut().replies);
        assert_eq!(replies.len(), count, "each request has one result");
        replies
    }

    /// Repeats each call until it succeeds, and returns the replies in the order of the calls.
    pub async fn insist(&self, calls: &[Call<'_>]) -> Attempt<Vec<AdminReply>> {
        let deadline = self.now() + PATIENCE;
        let mut replies: Vec<Option<AdminReply>> = vec![None; calls.len()];
        for round in 0.. {
            let open: Vec<usize> = (0..calls.len()).filter(|&call| replies[call].is_none()).collect();
            let address = |call: usize| calls[call].to[(call + round) % calls[call].to.len()].clone();
            let requests = open.iter().map(|&call| (address(call), calls[call].request.clone())).collect();
            let mut obstacle = None;
            for (&call, result) in open.iter().zip(self.ask(requests).await) {
                match result {
                    Ok(reply) => replies[call] = Some(reply),
                    Err(reason) => obstacle = Some(format!("asking {} failed: {reason}", address(call))),
                }
            }
            let Some(obstacle) = obstacle else { break };
            self.pause(deadline, obstacle).await?;
        }
        Ok(replies.into_iter().flatten().collect())
    }

    /// Insists on a reply from each of these machines.
    pub async fn ask_each(&self, machines: &[Address], request: AdminRequest) -> Attempt<Vec<AdminReply>> {
        let call = |machine| Call { to: std::slice::from_ref(machine), request: request.clone() };
        self.insist(&machines.iter().map(call).collect::<Vec<_>>()).await
    }

    /// Repeats one call until it succeeds.
    pub async fn call(&self, call: Call<'_>) -> Attempt<AdminReply> {
        Ok(self.insist(&[call]).await?.remove(0))
    }
}

/// The failure for a reply of the wrong kind.
pub fn unexpected<T>() -> Attempt<T> {
    Err("a machine gave an answer that does not fit the question".into())
}
