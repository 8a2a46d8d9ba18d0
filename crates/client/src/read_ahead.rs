//! Reading ahead of a count or an export. [`ReadAhead`] decides what to ask, and this gives it a client and a clock.

use futures_util::future::{BoxFuture, FutureExt};
use futures_util::stream::{FuturesUnordered, StreamExt};
use rightlink_core::Time;
use rightlink_core::client::read_ahead::{Fetched, Next, ReadAhead};
use rightlink_tree::{GroupId, High, Key};
use rightlink_wire::{FailureKind, Op, Outcome, Scan, Seen, Swept};
use tokio::time::{Instant, timeout};

use crate::driver::Answer;
use crate::{Client, Error};

type Answered = (Option<GroupId>, Result<Answer, Error>);

pub(crate) struct Ahead {
    client: Client,
    seen: Seen,
    ahead: ReadAhead,
    began: Instant,
    /// The lock is never taken. It lets a count or an export be shared between threads.
    calls: std::sync::Mutex<FuturesUnordered<BoxFuture<'static, Answered>>>,
}

impl Ahead {
    pub fn new(client: &Client, read: Op, seen: &Seen, room: usize) -> Ahead {
        let (client, seen, ahead) = (client.clone(), seen.clone(), ReadAhead::new(read, room));
        Ahead { client, seen, ahead, began: Instant::now(), calls: Default::default() }
    }

    /// Returns the pages that follow each other from `key` on, and where they end. They are together about as large as one page
    /// can be. If there are none, ask by that key.
    pub async fn take(&mut self, key: &Key) -> Result<(Vec<Outcome>, High), Error> {
        let calls = self.calls.get_mut().expect("nothing takes the lock");
        let (mut pages, mut bytes, mut end) = (Vec::new(), 0, High::Key(key.clone()));
        while let Some(Some(answered)) = calls.next().now_or_never() {
            handle_answer(&mut self.ahead, answered)?;
        }
        let now = || Time::ZERO + self.began.elapsed();
        while let Some(low) = end.key().filter(|_| bytes < Scan::MAX_BYTES as usize / 2) {
            let (at, next) = (now(), self.ahead.next(now(), low));
            while let Some(request) = self.ahead.poll(at) {
                let group = request.group;
                let call = self.client.call_presenting(Op::Sweep(Box::new(request)), self.seen.clone());
                calls.push(call.map(move |answer| (group, answer)).boxed());
            }
            match next {
                Next::Take(Fetched { mut page, .. }) => {
                    bytes += Swept::weigh(low, &page);
                    end = High::from_bound(page.end_mut().and_then(|end| end.as_deref()));
                    pages.push(page);
                }
                Next::Wait(until) if pages.is_empty() => {
                    if let Ok(Some(answered)) = timeout(until - at, calls.next()).await {
                        handle_answer(&mut self.ahead, answered)?;
                    }
                }
                Next::Wait(_) | Next::AskByKey => break,
            }
        }
        Ok((pages, end))
    }
}

/// A failure shows again when the group's keys are asked for, unless the group has given those away after going back in time.
fn handle_answer(ahead: &mut ReadAhead, (group, answer): Answered) -> Result<(), Error> {
    match answer {
        Ok(Answer { outcome: Outcome::Swept(swept), receipt, .. }) => {
            ahead.handle_answer(group, Some((*swept, receipt)))
        }
        Err(error @ Error::Refused { kind: Some(FailureKind::RolledBack), .. }) => {
            ahead.handle_answer(group, None);
            return Err(error);
        }
        _ => ahead.handle_answer(group, None),
    }
    Ok(())
}
