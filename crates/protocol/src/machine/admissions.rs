//! A new machine hears of its admission only from a machine whose disk lists it.
//!
//! A restart of the whole cluster waits for every machine that some disk lists. If a newcomer ran before any did, a loss
//! could be accepted on it, and the old members would restart and serve without asking it (Rule 11).

use std::time::Duration;

use rightlink_wire::{Address, Outcome};

use crate::admin::AdminReply;
use crate::env::Env;
use crate::persist::LogRecord;
use crate::roster::Roster;
use crate::storage::LogSeq;
use crate::{ClientId, MachineId, Time};

/// After this, an applicant is answered without a roster, and asks again, here or elsewhere.
const PATIENCE: Duration = Duration::from_secs(1);

pub struct Admissions {
    /// Machines are numbered in the order of their admission. This disk has a roster that knows of all up to this one.
    on_disk: Option<MachineId>,
    /// The newest machine of a roster that is being logged, and the batch that holds it.
    logging: Option<(MachineId, LogSeq)>,
    applications: Vec<Application>,
}

struct Application {
    asker: (ClientId, u64),
    address: Address,
    /// `None` until the roster's group has admitted the applicant.
    deadline: Option<Time>,
}

fn newest(roster: &Roster) -> Option<MachineId> {
    roster.machines.keys().next_back().copied()
}

impl Admissions {
    /// `roster` is the one that the disk has.
    pub fn new(roster: &Roster) -> Admissions {
        Admissions { on_disk: newest(roster), logging: None, applications: Vec::new() }
    }

    /// Whether the machine at `address` may be given the roster at once.
    pub fn is_on_disk(&self, address: &Address, env: &Env) -> bool {
        env.roster.machine_at(address).is_some_and(|machine| Some(machine) <= self.on_disk)
    }

    /// Takes over the answer to an application. Returns whether the roster's group must still be asked to admit it.
    pub fn hold(&mut self, asker: (ClientId, u64), address: Address, env: &Env) -> bool {
        let deadline = env.roster.machine_at(&address).map(|_| env.now + PATIENCE);
        self.applications.push(Application { asker, address, deadline });
        deadline.is_none()
    }

    /// Takes the answers of the roster's group out of the replies, and answers the applicants that the disk now lists.
    pub fn poll(&mut self, env: &mut Env) {
        if let Some((machine, _)) = self.logging.take_if(|(_, batch)| *batch <= env.log.synced()) {
            self.on_disk = self.on_disk.max(Some(machine));
        }
        for mut application in std::mem::take(&mut self.applications) {
            let (client, id) = application.asker;
            if application.deadline.is_none() {
                match env.replies.iter().position(|(to, response)| (*to, response.id) == (client, id)) {
                    Some(place) if matches!(env.replies[place].1.outcome, Outcome::Admin(_)) => {
                        env.replies.remove(place);
                        application.deadline = Some(env.now + PATIENCE);
                    }
                    // A failure goes to the applicant as it is.
                    Some(_) => continue,
                    None => {}
                }
            }
            match application.deadline {
                Some(_) if self.is_on_disk(&application.address, env) => {
                    env.reply(client, id, AdminReply::Roster(Box::new((*env.roster).clone())).into());
                }
                Some(deadline) if env.now >= deadline => env.reply(client, id, AdminReply::Done.into()),
                _ => {
                    self.log_roster_for(&application.address, env);
                    self.applications.push(application);
                }
            }
        }
    }

    fn log_roster_for(&mut self, address: &Address, env: &mut Env) {
        if self.logging.is_none() && env.roster.machine_at(address) > self.on_disk {
            let batch = env.log.append(&LogRecord::Roster(Box::new((*env.roster).clone())));
            self.logging = newest(&env.roster).map(|machine| (machine, batch));
        }
    }
}
