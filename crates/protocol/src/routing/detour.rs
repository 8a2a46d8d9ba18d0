//! One search's way round a dead group, by what the [survey](super::survey) has found.

use std::time::Duration;

use rightlink_tree::{Fact, Fences, GroupId, Level, Point};

use super::SearchContext;
use crate::Time;
use crate::cluster::leader_cache::Target;
use crate::env::Network;
use crate::message::query::SearchId;
use crate::message::routing::{Finding, Topic};

/// How long a search waits for the groups that a survey has not heard. One may be just about to elect a leader.
const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Detour {
    /// When it began to wait for a final finding.
    began: Option<Time>,
    /// Groups that were named, and that did not have the key.
    pub tried: Vec<GroupId>,
    /// One that was named and has died. It may have passed the key on since it reported.
    dead_holder: Option<GroupId>,
    /// The lead that a finding last gave.
    pub followed: Option<Fact>,
    /// One that was named, and that neither has the key nor remembers where it went.
    disowner: Option<GroupId>,
    /// Whom to blame, once every lead is spent and nobody has the key.
    pub absentee: Option<GroupId>,
    /// The keys around the search's own that no live group has reported.
    pub unserved: Option<Fences>,
}

impl Detour {
    /// `None` while the finding is on its way.
    pub fn consult(
        &mut self,
        search: SearchId,
        dead_end: Option<GroupId>,
        level: Level,
        point: Point<'_>,
        guide: &mut SearchContext<'_>,
    ) -> Option<Finding> {
        let (cause, disowner) = (self.dead_holder.or(dead_end), self.disowner);
        let finding = guide.survey.find(Topic { level, cause, disowner }, point, search, guide.env)?;
        if finding
            .holder
            .is_some_and(|holder| Some(holder) != cause && guide.env.leader_of(holder) == Target::Down)
        {
            (self.dead_holder, self.began) = (finding.holder, None);
            return guide.survey.find(
                Topic { level, cause: finding.holder, disowner },
                point,
                search,
                guide.env,
            );
        }
        Some(finding)
    }

    pub fn is_worth_asking(&self, holder: GroupId, env: &mut Network) -> bool {
        !self.tried.contains(&holder) && env.leader_of(holder) != Target::Down
    }

    /// Notes that the group of `lead` knows nothing of the key. If a finding named it, the survey is out of date.
    pub fn handle_denial(&mut self, lead: &Fact) {
        if self.followed.as_ref() == Some(lead) {
            (self.disowner, self.began) = (Some(lead.group), None);
        }
    }

    /// Whether to take it from this finding that no live group has the key.
    pub fn believes(&mut self, finding: &Finding, env: &mut Network) -> bool {
        let is_outdated = finding
            .holder
            .is_some_and(|holder| Some(holder) == self.disowner && env.leader_of(holder) != Target::Down);
        !is_outdated && (finding.is_final || env.now - *self.began.get_or_insert(env.now) >= PATIENCE)
    }
}
