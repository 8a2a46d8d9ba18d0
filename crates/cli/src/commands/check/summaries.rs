//! The first part of a check: every machine verifies its own replicas, all at the same time.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::future::{join, join_all};
use rightlink_check::Overview;
use rightlink_protocol::admin::{AdminReply, AdminRequest, Summary};
use rightlink_tree::{Fences, GroupId, High, Key, Level};

use super::reader::{Reader, Seat};
use crate::progress::Progress;

pub struct Walk<'a> {
    pub reader: &'a Reader<'a>,
    pub overview: RefCell<Overview>,
    pub progress: Option<&'a Progress>,
    /// How long a group may be without a leader that can be read.
    pub settle: Duration,
}

/// The summary of the replica that speaks for its group, over these keys.
struct Lead {
    keys: Fences,
    summary: Summary,
    /// The machines that must be asked about the same keys.
    others: Vec<Seat>,
}

/// The way of one group through its nodes.
struct Passage {
    group: GroupId,
    /// It had no leader that could be read for some keys, and is no longer waited for.
    is_unreachable: bool,
}

impl Walk<'_> {
    /// Reads the levels from `top` down, and returns the groups that had no leader.
    pub async fn read_all(&self, top: Level) -> BTreeSet<GroupId> {
        let roll = self.reader.roll();
        let read = async |&group: &GroupId| {
            let mut passage = Passage { group, is_unreachable: roll.groups[&group].leader.is_none() };
            for level in (0..=top.0).rev().map(Level) {
                self.read_level(&mut passage, level).await;
            }
            passage.is_unreachable.then_some(group)
        };
        join_all(roll.groups.keys().map(read)).await.into_iter().flatten().collect()
    }

    /// The followers read each page while the leader reads the next. So few nodes change between their readings.
    async fn read_level(&self, passage: &mut Passage, level: Level) {
        let (group, mut lead) = (passage.group, self.lead(passage, level, Some(Key::first())).await);
        while let Some(Lead { keys, summary, others }) = lead {
            let follow = join_all(others.iter().map(|&seat| self.follow(seat, level, &keys)));
            let others;
            (lead, others) = join(self.lead(passage, level, keys.high.key().cloned()), follow).await;
            let total =
                |count: fn(&_) -> u64| summary.stretches.iter().map(|stretch| count(&stretch.counts)).sum();
            self.progress
                .iter()
                .for_each(|progress| progress.advance(total(|it| it.nodes), total(|it| it.records)));
            self.overview.borrow_mut().add(
                group,
                level,
                summary,
                &Vec::from_iter(others.into_iter().flatten()),
            );
        }
    }

    /// Returns the leader's page that begins at `from`, or else that of the best replica there is.
    async fn lead(&self, passage: &mut Passage, level: Level, from: Option<Key>) -> Option<Lead> {
        let (group, keys) = (passage.group, Fences { low: from?, high: High::End });
        let (mut roll, mut failed_at) = (self.reader.roll(), None);
        loop {
            // A group that has been removed has given all its nodes away.
            let seats = roll.groups.get(&group)?;
            for &machine in
                seats.holders.iter().filter(|&&it| passage.is_unreachable || Some(it) == seats.leader)
            {
                if let Some((summary, next)) = self.page((machine, group), level, keys.clone()).await {
                    let others =
                        seats.holders.iter().filter(|&&it| it != machine).map(|&it| (it, group)).collect();
                    return Some(Lead {
                        keys: Fences { high: next.map_or(High::End, High::Key), ..keys },
                        summary,
                        others,
                    });
                }
            }
            if passage.is_unreachable {
                return None;
            }
            passage.is_unreachable = failed_at.get_or_insert_with(Instant::now).elapsed() >= self.settle;
            roll = self.reader.refresh().await;
            let leader = roll.groups.get(&group)?.leader;
            leader.into_iter().for_each(|leader| self.reader.try_again((leader, group)));
        }
    }

    /// Returns a follower's summary of all these keys. One that is blank, and waits for its first copy, has none.
    async fn follow(&self, seat: Seat, level: Level, keys: &Fences) -> Option<Summary> {
        let (mut all, mut rest) = (Summary::default(), Some(keys.clone()));
        while let Some(keys) = rest {
            let (summary, next) = self.page(seat, level, keys.clone()).await?;
            all.stretches.extend(summary.stretches);
            all.irregular.extend(summary.irregular);
            rest = next.map(|low| Fences { low, ..keys });
        }
        (all != Summary::default() || !self.reader.is_behind(seat)).then_some(all)
    }

    async fn page(&self, seat: Seat, level: Level, keys: Fences) -> Option<(Summary, Option<Key>)> {
        let read = |reply| match reply {
            AdminReply::Summary { applied, summary, next } => Some((applied, (summary, next))),
            _ => None,
        };
        self.reader.read_page(seat, AdminRequest::Summary { group: seat.1, level, keys }, read).await
    }
}
