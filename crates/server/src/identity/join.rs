//! Asking other machines which cluster this one belongs in.
//!
//! A machine applies to one cluster only. That is the cluster of its data, or else the one that the operator named
//! by its id, or else the one that its seeds are in. Only with none of these does it go with the first cluster that
//! calls its address, since that call may be meant for whichever machine had the address before. But it always goes
//! with a caller from the cluster of its own [draft](crate::identity::draft), since `init` made it a founder of that one.

use std::collections::VecDeque;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{io, thread};

use rightlink_access::{Credentials, Guard};
use rightlink_protocol::ClusterId;
use rightlink_protocol::admin::{AdminReply, AdminRequest};
use rightlink_protocol::roster::{Applicant, Roster};
use rightlink_wire::{Address, Hello};

use crate::ServerError;
use crate::identity::file::Owner;
use crate::identity::seeds;
use crate::net::call::Call;
use crate::runtime::mailbox::Mailbox;
use crate::runtime::notice::Notice;

const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);
const MAX_CALLERS: usize = 4;

/// A machine that has called this one as a peer, and so must know of it.
#[derive(PartialEq)]
pub struct Invitation {
    pub from: Address,
    /// The caller's cluster, if this machine has a draft for it.
    pub drafted: Option<ClusterId>,
}

/// Keeps asking to be admitted, on a thread of its own, until a [`Notice`] has the result.
pub struct Joiner {
    pub applicant: Applicant,
    /// Whose data the directory holds already.
    pub owner: Option<Owner>,
    /// The only cluster to apply to, once that is known. The waiting machine shares it, and founds no other.
    pub cluster: Arc<OnceLock<ClusterId>>,
    /// The machines that the operator named.
    pub seeds: Vec<Address>,
    pub guard: Option<Arc<Guard>>,
    pub driver: Mailbox<Notice>,
}

impl Joiner {
    /// Returns where to send invitations. They are how a machine that was started with no seeds finds its way back after
    /// losing its disk. The joiner stops when the sender is dropped.
    pub fn spawn(self) -> io::Result<SyncSender<Invitation>> {
        let (sender, receiver) = mpsc::sync_channel(MAX_CALLERS);
        thread::Builder::new().name("join".to_owned()).spawn(move || self.run(receiver))?;
        Ok(sender)
    }

    fn run(self, new_callers: Receiver<Invitation>) {
        let mut callers = VecDeque::<Invitation>::new();
        let mut pause = FIRST_PAUSE;
        let mut last_complaint = Instant::now();
        loop {
            if self.cluster.get().is_none() {
                match seeds::common_cluster(&self.seeds, self.tls()) {
                    Ok(cluster) => cluster.into_iter().for_each(|cluster| _ = self.cluster.set(cluster)),
                    Err(error) => return self.driver.post(Notice::Failed(error)),
                }
            }
            let to_callers = callers
                .iter()
                .map(|caller| (&caller.from, caller.drafted, Call::open(&caller.from, self.tls())));
            let to_seeds =
                self.seeds.iter().flat_map(|seed| self.call_seed(seed).map(move |call| (seed, None, call)));
            for (address, drafted, call) in to_callers.chain(to_seeds) {
                match call.and_then(|call| self.apply_to(address, drafted, call)) {
                    Ok(Some(notice)) => return self.driver.post(notice),
                    Err(error) if last_complaint.elapsed() > COMPLAIN_EVERY => {
                        tracing::warn!(event = "cannot_join", through = %address, %error, "cannot join, and will keep trying");
                        last_complaint = Instant::now();
                    }
                    Ok(None) | Err(_) => {}
                }
            }
            match new_callers.recv_timeout(pause) {
                Ok(caller) if !callers.contains(&caller) => {
                    callers.push_front(caller);
                    callers.truncate(MAX_CALLERS);
                }
                Ok(_) | Err(RecvTimeoutError::Timeout) => pause = LONGEST_PAUSE.min(pause * 2),
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn tls(&self) -> Option<&Credentials> {
        self.guard.as_deref().map(Guard::credentials)
    }

    /// Calls the seed's addresses one after another, as the result is read.
    fn call_seed(&self, seed: &Address) -> impl Iterator<Item = io::Result<Call>> {
        let sockets: Vec<_> = match rightlink_resolver::sample(seed) {
            Ok(sockets) => sockets.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        };
        sockets.into_iter().map(|socket| Call::open_at(seed, socket?, self.tls(), &Hello::new(None)))
    }

    /// `None` if that machine cannot settle the matter, perhaps because it is waiting too.
    fn apply_to(
        &self,
        address: &Address,
        drafted: Option<ClusterId>,
        mut call: Call,
    ) -> io::Result<Option<Notice>> {
        call.require_machine(self.guard.as_deref())?;
        // Asking to join changes the roster, so first make sure that the data we hold would belong there.
        if let Some(owner) = self.owner {
            let Some(theirs) = call.cluster else { return Ok(None) };
            if theirs != owner.cluster {
                let error = ServerError::OtherCluster { ours: owner.cluster, theirs, via: address.clone() };
                return Ok(self.seeds.contains(address).then_some(Notice::Failed(error)));
            }
            let AdminReply::Roster(roster) = call.ask(&AdminRequest::Roster)? else { return Ok(None) };
            if let Some(listed) = roster.address_of(owner.machine).filter(|a| **a != self.applicant.address) {
                let (owner, address) = (listed.clone(), self.applicant.address.clone());
                return Ok(Some(Notice::Failed(ServerError::OtherAddress { owner, address })));
            }
        }
        match (self.cluster.get().copied(), call.cluster) {
            (Some(_), None) => return Ok(None),
            (Some(ours), Some(theirs)) if ours != theirs => {
                return Err(io::Error::other(format!("it is in cluster {theirs}, not {ours}")));
            }
            (None, Some(theirs)) if !self.seeds.is_empty() && drafted != Some(theirs) => {
                return Err(io::Error::other(format!(
                    "it is in cluster {theirs}, which no machine of --join has named. If that is the right \
                     cluster, start this machine with --cluster-id {theirs}"
                )));
            }
            _ => {}
        }
        let is_seed = self.seeds.contains(address);
        if call.cluster.is_some() || !is_seed {
            let AdminReply::Roster(roster) = call.ask(&AdminRequest::Roster)? else { return Ok(None) };
            // A cluster also calls the machines that it has removed, to tell them so. That is no invitation.
            if !is_seed && roster.machine_at(&self.applicant.address).is_none() {
                return Ok(None);
            }
            if let Err(unserved) = roster.format().check_served() {
                let reason = format!("the cluster of {address} is too old: {unserved}");
                return Ok(Some(Notice::Failed(ServerError::NotAdmitted(reason))));
            }
            if let Err(reason) = roster.check_admission(&self.applicant.address) {
                return Ok(Some(Notice::Failed(ServerError::NotAdmitted(reason))));
            }
        }
        // The request may take effect though its answer is lost, so no other cluster is asked from now on.
        if call.cluster.is_some_and(|theirs| *self.cluster.get_or_init(|| theirs) != theirs) {
            return Ok(None);
        }
        // A machine that has not heard from the roster's leader takes no application, but its roster may list this one already.
        let lists_me = |roster: &Roster| roster.machine_at(&self.applicant.address).is_some();
        let reply = call.ask(&AdminRequest::Join(self.applicant.clone())).or_else(|refusal| {
            let is_listing = |reply: &_| matches!(reply, AdminReply::Roster(roster) if lists_me(roster));
            call.ask(&AdminRequest::Roster).ok().filter(is_listing).ok_or(refusal)
        });
        Ok(match reply? {
            AdminReply::Roster(roster) if lists_me(&roster) => {
                // Now, or a revoked caller's requests would queue up while the machine starts.
                self.guard.iter().for_each(|guard| guard.set_revoked(&roster.settings.revoked));
                Some(Notice::Admitted(roster))
            }
            _ => None,
        })
    }
}
