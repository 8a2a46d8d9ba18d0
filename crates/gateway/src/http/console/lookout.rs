//! Taking a census for the open consoles, at a cost that grows neither with their number nor with the cluster's.
//!
//! All viewers wait for the same next picture. After each one the lookout rests in proportion to the machines
//! that it asked, and if nobody is waiting, it asks none.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rightlink_census::{Census, Fleet};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use super::picture;
use super::rates::Rates;
use crate::gateway::Store;
use crate::http::Problem;

const SHORTEST_PERIOD: Duration = Duration::from_secs(1);
/// So a cluster of any size is asked at most 200 questions a second.
const PERIOD_A_MACHINE: Duration = Duration::from_millis(5);
/// A fleet waits a quarter of this for a frozen machine.
const TIMEOUT: Duration = Duration::from_secs(4);
/// A mean over more periods than this would pass off the past as the present.
const PERIODS_A_RATE: u32 = 4;

/// As JSON.
type Picture = Result<Bytes, Problem>;

#[derive(Clone)]
pub struct Lookout {
    wanted: Arc<Notify>,
    pictures: watch::Receiver<Picture>,
}

impl Lookout {
    pub fn start(store: &Store) -> Lookout {
        let fleet =
            Fleet::new(vec![store.address.as_str().into()], TIMEOUT, store.client.credentials().cloned())
                .bound_by(store.client.binding());
        let (wanted, (sender, pictures)) = (Arc::new(Notify::new()), watch::channel(Ok(Bytes::new())));
        tokio::spawn(keep_watch(fleet, wanted.clone(), sender));
        Lookout { wanted, pictures }
    }

    pub async fn next(mut self) -> Picture {
        self.pictures.mark_unchanged();
        self.wanted.notify_one();
        self.pictures.changed().await.map_err(|_| Problem::unavailable("the machine is stopping"))?;
        self.pictures.borrow().clone()
    }
}

async fn keep_watch(fleet: Fleet, wanted: Arc<Notify>, pictures: watch::Sender<Picture>) {
    let (mut earlier, mut period) = (None::<(Instant, Census)>, SHORTEST_PERIOD);
    loop {
        wanted.notified().await;
        let began = Instant::now();
        let picture = Census::take(&fleet).await.map_err(Problem::unavailable).map(|census| {
            period = SHORTEST_PERIOD.max(PERIOD_A_MACHINE * census.machines.len() as u32);
            let recent = earlier.take().filter(|&(at, _)| began - at < PERIODS_A_RATE * period);
            let rates = recent.as_ref().map(|(at, earlier)| Rates::between(earlier, &census, began - *at));
            let census = match &recent {
                Some((_, earlier)) => census.after(earlier),
                None => census,
            };
            let json = picture::of(&census, rates.as_ref(), period).to_string();
            earlier = Some((began, census));
            json.into()
        });
        pictures.send_modify(|latest| *latest = picture);
        tokio::time::sleep_until(began + period).await;
    }
}
