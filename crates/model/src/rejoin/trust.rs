//! The proofs that stand in for a silent witness: the token of a clean stop, and the watermark.
//!
//! The real replica goes on to catch up with the witnesses that it hears, and waits before it relies on a watermark.
//! Both only delay it, so here a trusted replica may become proven at any moment.

use super::{CleanStop, Disk, Flaw, Id, Inquiry, Rejoin, Replica, Role, Step, Watermarks, World};

/// The state of the token in its holder's memory. A run has at most one clean stop, and so one token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Deposit {
    Held,
    /// For the owner's present incarnation.
    Reserved,
    Spent,
}

/// What speaks for the disk of an unproven replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Trust {
    /// A trusted watermark, the mark or a confirmed token says that it has forgotten nothing.
    pub provisional: bool,
    /// A watermark says so, which makes it a sound witness and no more.
    pub watermarked: bool,
    /// The holder of its token has heard from this incarnation.
    has_met_holder: bool,
    /// It has left a token, and has not been started since.
    pub stopped: bool,
}

impl Rejoin {
    /// What a start makes of a mark and a watermark that speak for its disk.
    pub(super) fn trust_of(&self, by_mark: bool, by_watermark: bool) -> Trust {
        let is_trusted = self.watermarks == Watermarks::Trusted || self.has(Flaw::WatermarkExcusesSilence);
        let provisional = by_mark || (by_watermark && is_trusted);
        Trust { provisional, watermarked: by_watermark && !provisional, ..Trust::default() }
    }

    /// Whether the replica has lost data, or nothing says that it has not.
    pub(super) fn may_have_forgotten(&self, replica: &Replica) -> bool {
        let is_spoken_for =
            replica.inquiry.is_none() || replica.trust.provisional || replica.trust.watermarked;
        replica.disk.forgetful || !(is_spoken_for || self.has(Flaw::UnmarkedDiskIsSound))
    }

    /// Adds the steps of this file that are possible in `world`.
    pub(super) fn trust_steps(&self, world: &World, steps: &mut Vec<Step>) {
        for (id, replica) in world.replicas.iter().enumerate() {
            if replica.trust.stopped {
                steps.extend([false, true].map(|reboots| Step::Return { id, reboots }));
            } else if replica.trust.provisional {
                steps.push(Step::Trust(id));
            }
        }
        let Some(CleanStop { owner, holder }) = self.clean_stop else { return };
        if world.last_report.is_none() {
            return steps.push(Step::Stop);
        }
        let others = self.ids().filter(|&id| id != owner && id != holder);
        steps.extend(others.map(|to| Step::Relay { to }));
    }

    pub(super) fn stop(&self, world: &mut World) -> Option<()> {
        let CleanStop { owner, holder } = self.clean_stop?;
        [owner, holder].iter().all(|&id| world.replicas[id].inquiry.is_none()).then_some(())?;
        let replica = &mut world.replicas[owner];
        (replica.disk.has_token, replica.unsynced) = (true, false);
        replica.trust = Trust { provisional: true, stopped: true, ..Trust::default() };
        if !self.has(Flaw::PromisesAfterToken) {
            (replica.role, replica.inquiry) = (Role::Follower, Some(Inquiry::default()));
        }
        world.last_report = Some(replica.disk);
        for id in self.ids().filter(|&id| id == holder || (id != owner && self.has(Flaw::TwoHolders))) {
            world.replicas[id].deposit = Some(Deposit::Held);
        }
        Some(())
    }

    /// Whatever `witness` reports to the token's owner, it also says whether it holds the token.
    pub(super) fn meet(&self, world: &mut World, witness: Id, id: Id) {
        let Some(CleanStop { holder, .. }) = self.clean_stop.filter(|stop| stop.owner == id) else { return };
        let deposit = world.replicas[witness].deposit.as_mut().filter(|deposit| **deposit != Deposit::Spent);
        let confirms = deposit.map(|deposit| *deposit = Deposit::Reserved).is_some();
        let Replica { trust, disk, .. } = &mut world.replicas[id];
        if disk.has_token {
            trust.provisional |= confirms && !disk.forgetful;
            trust.has_met_holder |= confirms || witness == holder;
        }
    }

    /// The holder answers for the owner, if it has not heard from the owner since that stopped.
    pub(super) fn relay(&self, world: &mut World, to: Id) -> Option<()> {
        let CleanStop { owner, holder } = self.clean_stop?;
        let deposit = world.replicas[holder].deposit?;
        (deposit == Deposit::Held || self.has(Flaw::RelaysAfterReturn)).then_some(())?;
        (!self.may_have_forgotten(&world.replicas[to])).then_some(())?;
        self.hear(world, owner, to, world.last_report?)?;
        // The owner is still asked for a report of its own.
        world.replicas[to].inquiry.iter_mut().for_each(|inquiry| inquiry.handle_restart(owner));
        Some(())
    }

    pub(super) fn trust(&self, world: &mut World, id: Id) -> Option<()> {
        let replica = &mut world.replicas[id];
        let is_token_spent = !replica.disk.has_token || replica.trust.has_met_holder;
        (is_token_spent || self.has(Flaw::MarkIgnoresToken)).then_some(())?;
        replica.prove();
        Some(())
    }

    /// A restart of the owner spends a token that was reserved for it, and a restart of the holder loses the token.
    pub(super) fn forget_token(&self, world: &mut World, id: Id) {
        let is_owner = self.clean_stop.is_some_and(|stop| stop.owner == id);
        for deposit in world.replicas.iter_mut().filter_map(|holder| holder.deposit.as_mut()) {
            if is_owner && *deposit == Deposit::Reserved && !self.has(Flaw::TokenUsedTwice) {
                *deposit = Deposit::Spent;
            }
        }
        let deposit = &mut world.replicas[id].deposit;
        *deposit = deposit.filter(|_| self.has(Flaw::HolderSavesToken)).and(Some(Deposit::Held));
    }

    /// Whether the copy that takes the place of the disk `lost` gets past the watermark.
    pub(super) fn watermark_accepts(&self, copy: Disk, lost: Disk) -> bool {
        let lacks_only_entries = Disk { log: lost.log, ..copy } == lost;
        copy == lost
            || (lacks_only_entries && self.has(Flaw::SyncsSideBySide))
            || self.watermarks != Watermarks::Trusted
    }
}
