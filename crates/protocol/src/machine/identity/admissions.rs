//! A new machine hears of its admission only from a machine whose disk lists it.
//!
//! In format 7, a restart of the whole cluster waits for every machine that some disk lists. If a newcomer ran before any did, a loss
//! could be accepted on it, and the old members would restart and serve without asking it (Rule 11).

use std::collections::BTreeSet;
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
    /// The machines of a roster that this disk has. The highest number would not do: a later era's may be lower.
    on_disk: BTreeSet<MachineId>,
    /// The machines of a roster that is being logged, and the batch that holds it.
    logging: Option<(BTreeSet<MachineId>, LogSeq)>,
    applications: Vec<Application>,
}

struct Application {
    asker: (ClientId, u64),
    address: Address,
    /// `None` until the roster's group has admitted the applicant.
    deadline: Option<Time>,
}

fn listed(roster: &Roster) -> BTreeSet<MachineId> {
    roster.machines.keys().copied().collect()
}

impl Admissions {
    /// `roster` is the one that the disk has.
    pub fn new(roster: &Roster) -> Admissions {
        Admissions { on_disk: listed(roster), logging: None, applications: Vec::new() }
    }

    /// Whether the machine at `address` may be given the roster at once.
    pub fn is_on_disk(&self, address: &Address, env: &Env) -> bool {
        env.roster.machine_at(address).is_some_and(|machine| self.on_disk.contains(&machine))
    }

    /// Takes over the answer to an application. Returns whether the roster's group must still be asked to admit it.
    pub fn hold(&mut self, asker: (ClientId, u64), address: Address, env: &Env) -> bool {
        let deadline = env.roster.machine_at(&address).map(|_| env.now + PATIENCE);
        self.applications.push(Application { asker, address, deadline });
        deadline.is_none()
    }

    /// Takes the answers of the roster's group out of the replies, and answers the applicants that the disk now lists.
    pub fn poll(&mut self, env: &mut Env) {
        if let Some((machines, _)) = self.logging.take_if(|(_, batch)| *batch <= env.storage.log.synced()) {
            self.on_disk = machines;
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
        let is_unlogged = env.roster.machine_at(address).is_some() && !self.is_on_disk(address, env);
        if self.logging.is_none() && is_unlogged {
            let batch = env.storage.log.append(&LogRecord::Roster(Box::new((*env.roster).clone())));
            self.logging = Some((listed(&env.roster), batch));
        }
    }
}
