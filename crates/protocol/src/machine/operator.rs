//! The machine's answers to operators' tools.

use std::hash::Hasher;
use std::sync::Arc;

use rightlink_tree::{Fences, GroupId, Key, Level, MAX_KEY_BYTES, Records};
use rightlink_wire::{FailureKind, Outcome};

use super::Machine;
use crate::admin::{AdminReply, AdminRequest, ContentsReport, MachineStatus, Move, NodeReport};
use crate::persist::{Pages, Unread};
use crate::query::Ask;
use crate::replica::Core;
use crate::roster::{Change, ROSTER_GROUP};
use crate::routing::Owner;
use crate::state::{Body, Node};
use crate::{ClientId, Index, codec};

/// Bound the pause that one page of a `check` causes.
const NODES_A_PAGE: usize = 1024;
const BYTES_A_PAGE: usize = 2 << 20;
const COPIES_A_PAGE: usize = 32;
const MAX_INSPECTIONS: usize = 256;

/// Pages of nodes that wait for their leaves to be read.
#[derive(Default)]
pub struct Inspections(Vec<Inspection>);

struct Inspection {
    asker: (ClientId, u64),
    group: GroupId,
    applied: Index,
    nodes: Vec<Node>,
    next: Option<Key>,
}

impl Machine {
    pub(super) fn handle_admin(&mut self, client: ClientId, id: u64, request: &[u8]) {
        let roster = |machine: &Machine| AdminReply::Roster(Box::new((*machine.env.roster).clone())).into();
        let invalid = |problem: String| Outcome::failed(FailureKind::Invalid, problem);
        let outcome = match codec::decode(request) {
            Err(_) => invalid("the operator's request is malformed".into()),
            Ok(AdminRequest::Roster) => roster(self),
            Ok(AdminRequest::Found(founding)) if founding.cluster == self.env.roster.cluster => {
                AdminReply::Done.into()
            }
            Ok(AdminRequest::Found(_)) => {
                invalid(format!("this machine already belongs to cluster {}", self.env.roster.cluster))
            }
            // A machine that lost its disk gets its old number back even while the roster group is down.
            Ok(AdminRequest::Join(applicant)) if self.env.roster.machine_at(&applicant.address).is_some() => {
                roster(self)
            }
            Ok(AdminRequest::Join(applicant)) => {
                return self.change_roster(client, id, Change::Join(applicant));
            }
            Ok(AdminRequest::Set(setting)) => return self.change_roster(client, id, Change::Set(setting)),
            Ok(AdminRequest::Drain(machine)) => {
                return self.change_roster(client, id, Change::Drain(machine));
            }
            Ok(AdminRequest::CancelDrain(machine)) => {
                return self.change_roster(client, id, Change::CancelDrain(machine));
            }
            Ok(AdminRequest::Status) => AdminReply::Status(Box::new(self.status())).into(),
            Ok(AdminRequest::Nodes { group, level, keys }) => match self.replicas.get(group) {
                None => invalid(format!("this machine has no replica of group {group}")),
                Some(_) if self.inspections.0.len() >= MAX_INSPECTIONS => {
                    Outcome::failed(FailureKind::Overloaded, "too many checks are under way")
                }
                Some(replica) => {
                    return self.inspections.0.push(Inspection::new(
                        (client, id),
                        replica.core(),
                        level,
                        &keys,
                    ));
                }
            },
            Ok(AdminRequest::Copies { level, keys }) => self.copies_over(level, &keys).into(),
            Ok(AdminRequest::Hold(chore, span)) => {
                self.env.holds.insert(chore, self.env.now + span);
                AdminReply::Done.into()
            }
            Ok(AdminRequest::Vouch) => {
                self.replicas.vouch();
                AdminReply::Done.into()
            }
            Ok(AdminRequest::AcceptLoss(groups)) => {
                self.replicas.accept_loss(&groups);
                AdminReply::Done.into()
            }
            Ok(AdminRequest::Move(wish)) => match self.obstacle_to(&wish) {
                Some(obstacle) => invalid(obstacle),
                None => return self.search(Owner::Client(client, id), Ask::Move(wish)),
            },
            Ok(AdminRequest::Scatter(keys)) => {
                let longest = keys.low.len().max(keys.high.key().map_or(0, |high| high.len()));
                if !keys.is_empty() && longest <= MAX_KEY_BYTES + 1 {
                    return self.search(Owner::Client(client, id), Ask::Scatter(keys));
                }
                invalid("the range to scatter is empty, or has a bound that is longer than any key".into())
            }
        };
        self.reply(client, id, outcome);
    }

    fn obstacle_to(&self, wish: &Move) -> Option<String> {
        if wish.to == ROSTER_GROUP || !self.env.roster.groups.contains_key(&wish.to) {
            return Some(format!("there is no group {} that could hold nodes", wish.to));
        }
        (wish.level > self.copies.root_level()).then(|| format!("the tree has no level {}", wish.level.0))
    }

    fn change_roster(&mut self, client: ClientId, id: u64, change: Change) {
        self.search(Owner::Client(client, id), Ask::Roster(change));
    }

    pub fn status(&self) -> MachineStatus {
        MachineStatus {
            machine: self.env.me,
            roster_edition: self.env.roster.edition,
            replicas: self.replicas.iter().map(|replica| replica.status(&self.env)).collect(),
            root_level: self.copies.root_level(),
            cache_bytes: self.env.cache.bytes() as u64,
            disk_full: self.env.health.disk_full,
            time_of_day: self.env.time_of_day,
            busy: self.env.gauge.burden.busy,
            handicap: self.env.gauge.burden.handicap,
            free_bytes: self.env.health.free_bytes,
            counters: self.env.counters.clone(),
            traffic: self.traffic.clone(),
        }
    }

    fn copies_over(&self, level: Level, keys: &Fences) -> AdminReply {
        let mut all = self.copies.fences_on(level).filter(|fences| fences.overlaps(keys));
        let copies =
            all.by_ref().take(COPIES_A_PAGE).map(|fences| self.copies.copy_of(level, fences)).collect();
        AdminReply::Copies { copies, next: all.next().map(|fences| fences.low.clone()) }
    }

    pub(super) fn poll_inspections(&mut self) {
        let read = self.inspections.0.extract_if(.., |inspection| inspection.read(&mut self.env.pages));
        for Inspection { asker: (client, id), group, applied, nodes, next } in read.collect::<Vec<_>>() {
            let nodes = nodes.iter().map(|node| report(node, group)).collect();
            self.reply(client, id, AdminReply::Nodes { applied, nodes, next }.into());
        }
    }
}

impl Inspection {
    fn new(asker: (ClientId, u64), core: &Core, level: Level, keys: &Fences) -> Inspection {
        let (mut nodes, mut bytes, mut next) = (Vec::new(), 0, None);
        for node in core.state.nodes.overlapping(level, keys) {
            if nodes.len() >= NODES_A_PAGE || bytes >= BYTES_A_PAGE {
                next = Some(node.fences().low.clone());
                break;
            }
            bytes += node.bytes();
            nodes.push(node.clone());
        }
        Inspection { asker, group: core.state.group(), applied: core.consensus.applied().index, nodes, next }
    }

    /// Returns whether every leaf is now in memory or known to be damaged.
    fn read(&mut self, pages: &mut Pages) -> bool {
        let mut all_read = true;
        for node in &mut self.nodes {
            if let Body::Leaf(leaf) = &mut node.body {
                all_read &= !matches!(leaf.fetch(pages), Err(Unread::Reading(_)));
            }
        }
        all_read
    }
}

pub fn inspect(core: &Core) -> (GroupId, Index, Vec<NodeReport>) {
    let group = core.state.group();
    (group, core.consensus.applied().index, core.state.nodes.iter().map(|node| report(node, group)).collect())
}

fn report(node: &Node, group: GroupId) -> NodeReport {
    NodeReport {
        fact: node.header.fact(group),
        right: node.header.right,
        is_root: node.header.is_root,
        unposted: node.duties.unposted,
        unlinked: node.duties.unlinked,
        leaving: node.leaving,
        changed_at: node.changed_at,
        contents: match &node.body {
            Body::Interior(children) => {
                ContentsReport::Interior { children: children.iter().cloned().collect() }
            }
            Body::Leaf(leaf) => leaf.image().map_or(ContentsReport::Unreadable, summarise),
        },
    }
}

fn summarise(records: &Arc<Records>) -> ContentsReport {
    let mut digest = xxhash_rust::xxh3::Xxh3Default::new();
    for record in records.iter() {
        for field in [record.key, record.value.unwrap_or_default()] {
            digest.write(&(field.len() as u32).to_le_bytes());
            digest.write(field);
        }
    }
    let keys = records
        .iter()
        .next()
        .zip(records.iter().next_back())
        .map(|(first, last)| (first.key.into(), last.key.into()));
    ContentsReport::Leaf { records: records.len() as u64, digest: digest.finish(), keys }
}
