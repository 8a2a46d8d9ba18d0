//! Asking the machines, while they fail and return and their groups change members.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::{Duration, Instant};

use rightlink_census::{Census, Fleet, Group};
use rightlink_check::Page;
use rightlink_client::AdminConnection;
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::roster::Stage;
use rightlink_protocol::{Index, MachineId};
use rightlink_tree::{Fences, GroupId, Key, Level};
use rightlink_wire::Address;
use tokio::sync::{Mutex, Semaphore};

use crate::failure::{Result, unexpected};
use crate::files;

pub const PAUSE: Duration = Duration::from_millis(200);
/// A machine that is up is asked so many times before it counts as unread.
const ATTEMPTS: usize = 3;
/// What a census and a hold need beside the connections of the reader, with a few to spare.
const OTHER_FILES: usize = 1088;

/// One machine's replica of one group.
pub type Seat = (MachineId, GroupId);

pub struct Reader<'a> {
    fleet: &'a Fleet,
    roll: RefCell<Rc<Roll>>,
    /// Held while a census is taken, so that all who have met the same failure share one.
    refreshing: Mutex<()>,
    /// Every replica may be asked at once, if the limit on open files allows. Half of those are for idle connections.
    calls: Semaphore,
    idle: RefCell<BTreeMap<MachineId, Vec<AdminConnection>>>,
    most_idle_a_machine: usize,
    /// How much of its log each group had applied when the check began. A follower gets there even under load.
    goals: BTreeMap<GroupId, Index>,
    /// The replicas that were due when the reading began. One that is added later is a copy of those.
    due: BTreeSet<Seat>,
    /// Those that are no longer asked, and those that have ever missed a page.
    lost: RefCell<BTreeSet<Seat>>,
    unread: RefCell<BTreeSet<Seat>>,
    behind: RefCell<BTreeSet<Seat>>,
}

/// A census, and whom to ask by it.
pub struct Roll {
    pub census: Census,
    pub groups: BTreeMap<GroupId, Seats>,
    /// The machines that two censuses in a row have not reached. A busy machine may miss one.
    silent: BTreeSet<MachineId>,
    taken_at: Instant,
}

pub struct Seats {
    pub leader: Option<MachineId>,
    /// Those that must have a replica.
    members: BTreeSet<MachineId>,
    /// Those and all others that have one. The leader comes first, and then whoever has applied most.
    pub holders: Vec<MachineId>,
}

impl Seats {
    fn of(group: &Group) -> Seats {
        let (leader, mut replicas) = (group.leader(), group.replicas.clone());
        replicas
            .sort_by_key(|&(machine, replica)| std::cmp::Reverse((Some(machine) == leader, replica.applied)));
        // A seat moves long after a drain has ended. Until its new holder votes, the copies that count are the old ones.
        let has_all_voters = group.voters().len() >= group.members.len();
        let is_due = |member: &&MachineId| !has_all_voters || !group.entry.arriving().contains(member);
        let members: BTreeSet<_> =
            group.members.iter().filter(is_due).chain(group.voters()).copied().collect();
        let mut holders: Vec<_> = replicas.iter().map(|&(machine, _)| machine).collect();
        holders
            .extend(members.iter().filter(|member| !replicas.iter().any(|(machine, _)| machine == *member)));
        Seats { leader, members, holders }
    }
}

impl Roll {
    async fn take(fleet: &Fleet, earlier: Option<&Census>) -> Result<Roll> {
        let census = Census::take(fleet).await?;
        let is_silent =
            |&machine: &MachineId| !census.is_up(machine) && earlier.is_some_and(|it| !it.is_up(machine));
        let silent = census.machines.keys().copied().filter(is_silent).collect();
        let born = census.tree_groups().into_iter().filter(|group| group.entry.stage != Stage::Unborn);
        let groups = born.map(|group| (group.id, Seats::of(&group))).collect();
        Ok(Roll { census, groups, silent, taken_at: Instant::now() })
    }

    fn members(&self) -> BTreeSet<Seat> {
        self.groups
            .iter()
            .flat_map(|(&group, seats)| seats.members.iter().map(move |&it| (it, group)))
            .collect()
    }

    /// Whether every group has a leader, and every member that is up has reached its group's goal.
    fn is_ready(&self, goals: &BTreeMap<GroupId, Index>) -> bool {
        let has_arrived = |&(machine, group): &Seat| {
            let mut replicas = self.census.status(machine).into_iter().flat_map(|status| &status.replicas);
            replicas.any(|replica| replica.group == group && Some(&replica.applied) >= goals.get(&group))
        };
        self.groups.values().all(|seats| seats.leader.is_some())
            && self.members().iter().all(|seat| self.silent.contains(&seat.0) || has_arrived(seat))
    }

    pub fn machines(&self) -> impl Iterator<Item = MachineId> {
        self.census.machines.keys().copied().filter(|machine| !self.silent.contains(machine))
    }

    pub fn top(&self) -> Level {
        let depths = self.census.up().flat_map(|status| &status.replicas).map(|replica| replica.nodes.len());
        Level(depths.max().unwrap_or(0).saturating_sub(1) as u8)
    }
}

impl<'a> Reader<'a> {
    /// Waits for elections and for replicas that lag, though not beyond `deadline`.
    pub async fn when_ready(fleet: &'a Fleet, deadline: Instant) -> Result<Reader<'a>> {
        let mut roll = Roll::take(fleet, None).await?;
        let goal = |group: &Group| Some((group.id, group.leading_replica().or(group.freshest())?.applied));
        let goals = roll.census.tree_groups().iter().filter_map(goal).collect();
        while !roll.is_ready(&goals) {
            tokio::time::sleep(PAUSE).await;
            roll = Roll::take(fleet, Some(&roll.census)).await?;
            if Instant::now() >= deadline {
                break;
            }
        }
        let machines = roll.census.machines.len();
        let (refreshing, idle, lost, unread, behind) = Default::default();
        let (due, roll) = (roll.members(), RefCell::new(Rc::new(roll)));
        let most_calls = (files::limit().saturating_sub(OTHER_FILES) / 2).max(64);
        let (calls, most_idle_a_machine) = (Semaphore::new(most_calls), most_calls.div_ceil(machines));
        Ok(Reader {
            fleet,
            roll,
            refreshing,
            calls,
            idle,
            most_idle_a_machine,
            goals,
            due,
            lost,
            unread,
            behind,
        })
    }

    pub fn roll(&self) -> Rc<Roll> {
        self.roll.borrow().clone()
    }

    /// Pauses, and returns a roll that was taken since the call. If no machine answers, the last one stands.
    pub async fn refresh(&self) -> Rc<Roll> {
        let called_at = Instant::now();
        tokio::time::sleep(PAUSE).await;
        let (_turn, last) = (self.refreshing.lock().await, self.roll());
        if last.taken_at < called_at
            && let Ok(roll) = Roll::take(self.fleet, Some(&last.census)).await
        {
            self.roll.replace(Rc::new(roll));
        }
        self.roll()
    }

    /// Asks until `read` accepts the reply, unless the machine proves to be down or keeps refusing.
    pub async fn ask<T>(
        &self,
        machine: MachineId,
        request: AdminRequest,
        read: impl Fn(AdminReply) -> Option<T>,
    ) -> Result<T> {
        let _call = self.calls.acquire().await;
        let (address, mut attempts) = (self.roll().census.shard_address(machine), 1);
        let idle = self.idle.borrow_mut().get_mut(&machine).and_then(Vec::pop);
        let mut connection = idle.unwrap_or_else(|| self.fleet.connect(&address));
        let reply = loop {
            match connection.call(request.clone()).await {
                Err(_) if attempts < ATTEMPTS && self.refresh().await.census.is_up(machine) => attempts += 1,
                reply => break reply?,
            }
        };
        let mut idle = self.idle.borrow_mut();
        let idle = idle.entry(machine).or_default();
        idle.push(connection);
        idle.truncate(self.most_idle_a_machine);
        read(reply).ok_or_else(|| unexpected(&address))
    }

    /// Reads one page from a replica. It is not asked again once it has failed, since each try may cost a timeout.
    pub async fn read_page<T>(
        &self,
        seat: Seat,
        request: AdminRequest,
        read: impl Fn(AdminReply) -> Option<(Index, T)>,
    ) -> Option<T> {
        let is_lost = self.lost.borrow().contains(&seat) || self.roll().silent.contains(&seat.0);
        let page = if is_lost { None } else { self.ask(seat.0, request, read).await.ok() };
        match &page {
            None => [&self.lost, &self.unread].iter().for_each(|seats| _ = seats.borrow_mut().insert(seat)),
            Some((applied, _)) if Some(applied) < self.goals.get(&seat.1) => {
                _ = self.behind.borrow_mut().insert(seat)
            }
            Some(_) => {}
        }
        page.map(|(_, page)| page)
    }

    /// Reads a page of nodes, and says where the next begins.
    pub async fn nodes(&self, seat: Seat, level: Level, keys: Fences) -> Option<(Page, Option<Key>)> {
        let read = |reply| match reply {
            AdminReply::Nodes { applied, nodes, next } => Some((applied, (Page { applied, nodes }, next))),
            _ => None,
        };
        self.read_page(seat, AdminRequest::Nodes { group: seat.1, level, keys }, read).await
    }

    pub fn is_behind(&self, seat: Seat) -> bool {
        self.behind.borrow().contains(&seat)
    }

    /// Gives a replica that has failed another chance, because it leads.
    pub fn try_again(&self, seat: Seat) {
        self.lost.borrow_mut().remove(&seat);
    }

    /// Returns the replicas that were not read in full, and those that were read before they had reached their goals. One
    /// that has left its group since is no longer missed.
    pub fn omissions(&self) -> [BTreeSet<(Address, GroupId)>; 2] {
        let roll = self.roll();
        let (due, name) = (&self.due & &roll.members(), |&(machine, group): &Seat| {
            (roll.census.shard_address(machine), group)
        });
        [&self.unread, &self.behind].map(|seats| seats.borrow().intersection(&due).map(name).collect())
    }
}
