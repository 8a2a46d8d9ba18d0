//! Taking a census for consoles and metrics, at a cost that grows neither with their number nor with the cluster's.
//!
//! All viewers wait for the same next picture. After each one the lookout rests in proportion to the questions
//! that it asked, and if nobody is waiting, it asks none.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rightlink_census::{Census, Fleet, diagnosis};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use super::picture;
use super::rates::Rates;
use super::upkeep::Upkeep;
use crate::gateway::Store;
use crate::http::Problem;

const SHORTEST_PERIOD: Duration = Duration::from_secs(1);
/// So a cluster of any size is asked at most 200 questions a second.
const PERIOD_A_MACHINE: Duration = Duration::from_millis(5);
/// A fleet waits a quarter of this for a frozen machine.
const TIMEOUT: Duration = Duration::from_secs(4);
/// A mean over more periods than this would pass off the past as the present.
const PERIODS_A_RATE: u32 = 4;

/// What the last census found.
#[derive(Clone, Debug)]
pub struct Picture {
    /// All that the console shows.
    pub json: Bytes,
    /// How many problems `rightlink status` would list.
    pub problems: usize,
    /// Whether some keys cannot be served although their groups have leaders.
    pub has_blocked_keys: bool,
}

/// `None` until the first census.
type Latest = Option<Result<Picture, Problem>>;

#[derive(Clone)]
pub struct Lookout {
    wanted: Arc<Notify>,
    pictures: watch::Receiver<Latest>,
}

impl Lookout {
    pub fn start(store: &Store) -> Lookout {
        let fleet =
            Fleet::new(vec![store.address.as_str().into()], TIMEOUT, store.client.credentials().cloned())
                .bound_by(store.client.binding());
        let (wanted, (sender, pictures)) = (Arc::new(Notify::new()), watch::channel(None));
        tokio::spawn(keep_watch(fleet, wanted.clone(), sender));
        Lookout { wanted, pictures }
    }

    /// Waits for the next census.
    pub async fn next(mut self) -> Result<Picture, Problem> {
        self.pictures.mark_unchanged();
        self.wanted.notify_one();
        self.pictures.changed().await.map_err(|_| Problem::unavailable("the machine is stopping"))?;
        self.pictures.borrow().clone().expect("a census was taken")
    }

    /// Returns the last census at once, if it succeeded, and has another taken for the next call.
    pub fn latest(&self) -> Option<Picture> {
        self.wanted.notify_one();
        self.pictures.borrow().clone()?.ok()
    }
}

async fn keep_watch(fleet: Fleet, wanted: Arc<Notify>, pictures: watch::Sender<Latest>) {
    let (mut earlier, mut period) = (None::<(Instant, Census)>, SHORTEST_PERIOD);
    let mut upkeep = Upkeep::default();
    loop {
        wanted.notified().await;
        let began = Instant::now();
        let picture = async {
            let census = Census::take_confirmed(&fleet).await.map_err(Problem::unavailable)?;
            // The counters are those of the last look.
            let taken = if census.looks() == 1 { began } else { Instant::now() };
            let recent = earlier.take().filter(|&(at, _)| began - at < PERIODS_A_RATE * period);
            let rates = recent.map(|(at, earlier)| Rates::between(&earlier, &census, taken - at));
            period = SHORTEST_PERIOD.max(PERIOD_A_MACHINE * census.machines.len() as u32 * census.looks());
            let mut json = picture::of(&census, rates.as_ref(), period);
            json["upkeep"] = upkeep.look(&census, &fleet).await;
            let picture = Picture {
                json: json.to_string().into(),
                problems: diagnosis::problems(&census).len(),
                has_blocked_keys: census.has_blocked_keys(),
            };
            earlier = Some((taken, census));
            Ok(picture)
        }
        .await;
        pictures.send_modify(|latest| *latest = Some(picture));
        tokio::time::sleep_until(began + period).await;
    }
}
