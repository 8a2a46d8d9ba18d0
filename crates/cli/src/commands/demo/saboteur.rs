//! Killing the demo's machines, and starting them again.

use std::time::{Duration, Instant};

use rightlink_census::Census;
use rightlink_local::LocalCluster;

use super::story::Story;
use crate::failure::Result;

const OUTAGE: Duration = Duration::from_secs(8);
/// With nobody at the keys, a machine is killed once all has been well for so long.
const CALM: Duration = Duration::from_secs(7);

pub struct Saboteur<'a> {
    cluster: &'a LocalCluster,
    is_unattended: bool,
    killed_at: Vec<(usize, Instant)>,
    calm_since: Instant,
}

impl<'a> Saboteur<'a> {
    pub fn new(cluster: &'a LocalCluster, is_unattended: bool) -> Saboteur<'a> {
        Saboteur { cluster, is_unattended, killed_at: Vec::new(), calm_since: Instant::now() }
    }

    pub fn tick(&mut self, census: &Census, story: &mut Story) -> Result {
        for (node, _) in self.killed_at.extract_if(.., |(_, at)| at.elapsed() >= OUTAGE) {
            self.cluster.start(&[node])?;
            story.announce(format!("restarted {}", self.cluster.address(node)));
        }
        if census.groups().iter().any(|group| group.is_under_replicated()) {
            self.calm_since = Instant::now();
        } else if self.is_unattended && self.calm_since.elapsed() >= CALM {
            self.kill_busiest(census, story)?;
        }
        Ok(())
    }

    /// A visitor may kill several, and see ranges refused. One is left to tell the tale.
    pub fn kill_busiest(&mut self, census: &Census, story: &mut Story) -> Result {
        let loads = census.up().filter_map(|status| {
            Some((status.traffic.requests_a_second(), self.cluster.node_at(&census.address(status.machine))?))
        });
        let living: Vec<_> = loads.filter(|(_, node)| self.cluster.pid(*node).is_some()).collect();
        if let Some(&(_, node)) = living.iter().max().filter(|_| living.len() > 1) {
            self.cluster.kill(&[node])?;
            self.killed_at.push((node, Instant::now()));
            story.note_kill(&self.cluster.address(node));
        }
        Ok(())
    }
}
