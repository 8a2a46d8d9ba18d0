//! The proof that a clean stop leaves: a token that can be used once.
//!
//! A replica that reboots needs a report from every other voter (see [`super::rejoin`]), so while one of them is
//! down, a planned reboot of another would stop the group. A replica that is stopped in that situation therefore
//! ceases to take part, logs a random number, the *token*, and leaves it with one other voter, the *holder*.
//! The holder confirms the token to the next incarnation of that machine and to no later one. A disk with a
//! confirmed token has forgotten nothing: a copy from before the stop lacks the token, and a copy made during the
//! stop is out of date only once the replica has run again, by which time the token is spent.
//!
//! Three rules keep that true:
//!
//! 1. There is one holder. Two could each confirm the token to a different copy of the disk.
//! 2. The holder keeps the token in memory only, so no restart and no restored disk can bring back a spent one.
//!    Nor can a late message: it must repeat a nonce, which the holder draws anew after a restart or a long pause.
//! 3. A replica with a token on its disk does not take part, even with a mark, until the holder has heard from it.
//!    The holder may leave the group in the meantime, so a change of membership voids the token.
//!
//! By the third rule, the replica cannot change while the holder has its token. So the holder also keeps the
//! replica's last report, and gives it to any other member that has to prove its disk. One that may be an image ignores it.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::base::condition::Condition;
use crate::base::planted::planted;
use crate::base::raft::Membership;
use crate::env::Env;
use crate::message::heartbeat::{RejoinPhase, ReplicaHeartbeat};
use crate::message::identity::{RejoinMessage, Report};
use crate::message::replica::ReplicaMessage;
use crate::persist::LogRecord;
use crate::persist::identity::Token;
use crate::replica::Core;
use crate::storage::{LogSeq, WatermarkPlace};
use crate::{MachineId, Moment, Time};

/// How long a replica that is stopping waits to hear from a voter, before it takes that one to be away.
const ROLL_CALL_TIMEOUT: Duration = Duration::from_millis(500);

/// A holder that has not run for this long may have been replaced, and its successor may have let the owner return.
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// How long a planned stop waits at most for the holders to take its tokens. Only a running owner can repeat a holder's nonce,
/// so this outlasts the roll call and any pause through which a holder would keep a token.
pub const TOKEN_TIMEOUT: Duration = LONGEST_PAUSE.saturating_add(Duration::from_secs(1));

impl Token {
    /// Whether the holder has confirmed this token, and a majority shows that it is not void.
    ///
    /// A change of membership that was committed without this replica is in the log of some other member of
    /// every majority, provided that those members have forgotten nothing themselves.
    pub fn is_confirmed(
        &self,
        reports: &BTreeMap<MachineId, Report>,
        membership: &Membership,
        me: MachineId,
    ) -> bool {
        let is_unchanged = |report: &Report| report.proven && report.newest_generation() <= self.generation;
        let agrees = |voter| voter == me || reports.get(&voter).is_some_and(is_unchanged);
        reports.get(&self.holder).is_some_and(|report| report.confirms == Some(*self))
            && membership.has_majority(agrees)
    }

    /// Whether a copy of the disk may have gone on by this token with nobody left to say so. Without a watermark a copy can
    /// use it, and the holder is the only witness of that.
    pub fn may_have_been_used(&self, reports: &BTreeMap<MachineId, Report>) -> bool {
        !self.needs_watermark && self.lacks_witness(reports)
    }

    /// Whether the holder has not reported from a sound disk. Only that disk knows whether an image, watermark and all, has
    /// replaced this machine by the token.
    pub fn lacks_witness(&self, reports: &BTreeMap<MachineId, Report>) -> bool {
        reports.get(&self.holder).is_none_or(|report| report.may_have_forgotten)
            && !self.is_void(reports)
            && !planted!(ForgetfulHolderFreesToken)
            && !planted!(MarkIgnoresToken)
    }

    fn is_void(&self, reports: &BTreeMap<MachineId, Report>) -> bool {
        reports.values().any(|report| report.membership.generation > self.generation)
    }

    /// Whether it is certain that no later incarnation can have this token confirmed.
    pub fn is_spent(&self, reports: &BTreeMap<MachineId, Report>) -> bool {
        reports.contains_key(&self.holder) || self.is_void(reports) || planted!(MarkIgnoresToken)
    }
}

/// Finds out which voters are there as a replica stops. One that froze a moment ago still seems to be in touch, so only a
/// pulse that arrives after the roll call began counts.
#[derive(Clone, Copy)]
pub struct RollCall {
    pub began_at: Time,
}

impl RollCall {
    /// Whether every other voter has been heard and has tried its disk, or is out of touch, or the time is up.
    pub fn is_over(self, core: &Core, env: &Env) -> bool {
        let is_awaited = |&voter: &MachineId| {
            core.mates.live(voter, env).is_some_and(|mate| {
                !core.mates.was_heard_after(voter, self.began_at)
                    || (mate.keeps_up() && !has_working_disk(mate))
            })
        };
        env.now - self.began_at >= ROLL_CALL_TIMEOUT + env.peers.lenience()
            || !core.consensus.membership().voters.iter().any(is_awaited)
    }

    /// Whether no voter could hold a token yet, and one that is silent may only be paused. The roll call then goes on for as
    /// long as the stop waits, since without a token a reboot would need every voter.
    pub fn awaits_holder(self, core: &Core, env: &Env) -> bool {
        let voters = &core.consensus.membership().voters;
        let others = || voters.iter().copied().filter(|&voter| voter != env.me);
        let may_wake = |voter| self.heard(voter, core, env).is_none() && !env.peers.is_closed(voter);
        voters.contains(&env.me)
            && !others().any(|voter| self.can_hold(voter, core, env))
            && others().any(may_wake)
    }

    fn can_hold(self, voter: MachineId, core: &Core, env: &Env) -> bool {
        self.staying(voter, core, env).is_some_and(|mate| mate.ability == RejoinPhase::Proven)
    }

    /// The standing of a voter that has been heard, and is not stopping too.
    fn staying<'a>(self, voter: MachineId, core: &'a Core, env: &Env) -> Option<&'a ReplicaHeartbeat> {
        self.heard(voter, core, env).filter(|mate| mate.condition != Condition::Stopping)
    }

    fn heard<'a>(self, voter: MachineId, core: &'a Core, env: &Env) -> Option<&'a ReplicaHeartbeat> {
        core.mates.live(voter, env).filter(|_| core.mates.was_heard_after(voter, self.began_at))
    }
}

fn has_working_disk(mate: &ReplicaHeartbeat) -> bool {
    !mate.disk_slow && (mate.has_tried_disk || planted!(IdleDiskIsSound) || planted!(NoRollCall))
}

/// The state of a replica that has ceased to take part, and is handing its token to the holder.
pub struct Departure {
    pub token: Token,
    /// The batch that holds the token. The holder must not speak for a replica that a crash would set free.
    logged_in: LogSeq,
    /// The nonce that the holder last asked for.
    nonce: Option<u64>,
    is_delivered: bool,
}

impl Departure {
    /// Logs a token if the replica will need one, which is when some voter is away and another can hold it.
    /// The replica must be proven, and from this call on it must promise nothing.
    pub fn begin(roll_call: RollCall, core: &mut Core, env: &mut Env) -> Option<Departure> {
        let membership = core.consensus.membership();
        let others = || membership.voters.iter().copied().filter(|&voter| voter != env.me);
        let staying = |voter| roll_call.staying(voter, core, env);
        // A voter reports to a new incarnation only once its disk has recorded that.
        let can_report = |voter| staying(voter).is_some_and(has_working_disk);
        // A token makes the next start depend on its holder, so none is left where the reports should suffice.
        let is_needed = membership.voters.contains(&env.me) && !others().all(can_report);
        if !is_needed || core.consensus.coming_memberships().next().is_some() {
            return None;
        }
        let can_hold = |&voter: &MachineId| roll_call.can_hold(voter, core, env);
        let holder = others().filter(can_hold).min_by_key(|&voter| !can_report(voter))?;
        let needs_watermark = env.health.watermark != WatermarkPlace::Nowhere;
        let token =
            Token { secret: env.rng.u64(..), holder, generation: membership.generation, needs_watermark };
        core.consensus.follow(core.consensus.term(), None);
        let logged_in =
            env.storage.log.append(&LogRecord::Token { group: core.state.group(), token: Some(token) });
        env.moments |= Moment::TokenLogged;
        env.heartbeat_now = true;
        Some(Departure { token, logged_in, nonce: None, is_delivered: false })
    }

    /// Sends the token to the holder once it is on the disk, and again on each tick until that is acknowledged.
    pub fn tick(&self, core: &Core, env: &mut Env) {
        if !self.is_delivered && self.logged_in <= env.storage.log.synced() {
            let deposit = RejoinMessage::Deposit(self.token, Box::new(Report::last(core, env)), self.nonce);
            core.send(self.token.holder, ReplicaMessage::Rejoin(deposit), env);
        }
    }

    /// Sends the token again at once, if the holder asks for a nonce that has not been tried.
    pub fn handle_challenge(&mut self, token: Token, nonce: u64, core: &Core, env: &mut Env) {
        if token == self.token && self.nonce.replace(nonce) != Some(nonce) {
            self.tick(core, env);
        }
    }

    pub fn handle_acknowledgment(&mut self, token: Token) {
        self.is_delivered |= token == self.token;
    }

    pub fn is_delivered(&self) -> bool {
        self.is_delivered
    }
}

/// The tokens that a replica holds for other members of its group, at most one for each.
#[derive(Default)]
pub struct Deposits {
    by_owner: BTreeMap<MachineId, Deposit>,
    last_ran_at: Time,
    /// What a message must repeat for its token to be taken. It is drawn on demand, and dropped after a long pause.
    nonce: Option<u64>,
}

struct Deposit {
    token: Token,
    /// The owner's last report, until the owner is heard from again.
    report: Option<Box<Report>>,
    /// A process of the owner has asked for a report with a token on its disk.
    was_shown: bool,
}

impl Deposits {
    /// Forgets every token and the nonce after a long pause, as a restart would. Call this on each tick, and before any other method.
    pub fn note_time(&mut self, now: Time) {
        let gap = now - std::mem::replace(&mut self.last_ran_at, now);
        if gap >= LONGEST_PAUSE && !planted!(PausedHolderKeepsToken) {
            self.by_owner.clear();
            self.nonce = None;
        }
    }

    /// Takes the token if its message repeats the nonce, and so was sent after this process's last long pause.
    /// Returns the answer to the owner, which otherwise names the nonce.
    pub fn handle_deposit(
        &mut self,
        owner: MachineId,
        token: Token,
        report: Box<Report>,
        repeated: Option<u64>,
        env: &mut Env,
    ) -> RejoinMessage {
        let nonce = *self.nonce.get_or_insert_with(|| env.rng.u64(..));
        if repeated != Some(nonce) {
            return RejoinMessage::Challenge(token, nonce);
        }
        self.accept(owner, token, report);
        RejoinMessage::Deposited(token)
    }

    fn accept(&mut self, owner: MachineId, token: Token, report: Box<Report>) {
        self.by_owner.insert(owner, Deposit { token, report: Some(report), was_shown: false });
    }

    /// Reserves the token for the first new process of its owner, and forgets it at the second.
    ///
    /// If the owner keeps a watermark, a process that had no token does not count, as when it started before its volume was
    /// mounted. Whatever such a stand-in promises, the watermark records, and the token is of no use without that.
    pub fn handle_restart(&mut self, owner: MachineId) {
        let Some(deposit) = self.by_owner.get_mut(&owner) else { return };
        let is_first = deposit.report.take().is_some();
        let outlasts_stand_in = deposit.token.needs_watermark && !planted!(StandInSpendsToken);
        if (deposit.was_shown || !(is_first || outlasts_stand_in)) && !planted!(TokenUsedTwice) {
            self.by_owner.remove(&owner);
        }
    }

    /// Call this before reporting to `asker`.
    pub fn handle_question(&mut self, asker: MachineId, has_token: bool) {
        self.by_owner.entry(asker).and_modify(|deposit| deposit.was_shown |= has_token);
    }

    /// The token that the present incarnation of `owner` may use.
    pub fn reserved_for(&self, owner: MachineId) -> Option<Token> {
        self.by_owner.get(&owner).filter(|deposit| deposit.report.is_none()).map(|deposit| deposit.token)
    }

    /// The owners whose tokens are not spent, as far as the holder has heard.
    pub fn awaited_owners(&self) -> Vec<MachineId> {
        self.by_owner.iter().filter(|(_, deposit)| !deposit.was_shown).map(|(&owner, _)| owner).collect()
    }

    /// The last reports of the members that are still stopped.
    pub fn last_reports(&self) -> impl Iterator<Item = (MachineId, Box<Report>)> {
        self.by_owner.iter().filter_map(|(&owner, deposit)| Some((owner, deposit.report.clone()?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWNER: MachineId = MachineId(1);
    const TOKEN: Token = Token { secret: 7, holder: MachineId(2), generation: 3, needs_watermark: false };

    fn five_voters(generation: u64) -> Membership {
        Membership { voters: (1..=5).map(MachineId).collect(), generation, ..Membership::default() }
    }

    fn report(generation: u64, proven: bool, confirms: Option<Token>) -> Report {
        let mut report = Report::default();
        (report.membership, report.proven, report.confirms) = (five_voters(generation), proven, confirms);
        report
    }

    /// The three that are not heard may have removed the holder, and then let the owner return without it.
    #[test]
    fn a_token_is_confirmed_only_if_a_proven_majority_has_kept_its_membership() {
        let is_confirmed_with = |third: Option<Report>| {
            let mut reports = BTreeMap::from([(TOKEN.holder, report(3, true, Some(TOKEN)))]);
            reports.extend(third.map(|report| (MachineId(3), report)));
            TOKEN.is_confirmed(&reports, &five_voters(3), OWNER)
        };
        assert!(is_confirmed_with(Some(report(3, true, None))));
        assert!(!is_confirmed_with(None));
        assert!(!is_confirmed_with(Some(report(4, true, None))));
        assert!(!is_confirmed_with(Some(report(3, false, None))));
    }

    #[test]
    fn a_later_token_does_not_confirm_an_earlier_one() {
        let confirms = Some(Token { secret: 8, ..TOKEN });
        let reports = (2..=5).map(|voter| (MachineId(voter), report(3, true, confirms))).collect();
        assert!(!TOKEN.is_confirmed(&reports, &five_voters(3), OWNER));
    }

    #[test]
    fn nobody_waits_for_the_holder_of_a_void_token() {
        let from_another = |generation| BTreeMap::from([(MachineId(3), report(generation, true, None))]);
        assert!(!TOKEN.is_spent(&from_another(3)));
        assert!(TOKEN.is_spent(&from_another(4)));
    }

    /// The incarnations would stop a second use too, so no script shows this safeguard by itself.
    #[test]
    fn a_token_is_confirmed_to_the_next_process_of_its_owner_and_to_no_later_one() {
        let mut deposits = Deposits::default();
        deposits.accept(OWNER, TOKEN, Box::default());
        assert_eq!(deposits.reserved_for(OWNER), None);
        deposits.handle_restart(OWNER);
        assert_eq!(deposits.reserved_for(OWNER), Some(TOKEN));
        deposits.handle_restart(OWNER);
        assert_eq!(deposits.reserved_for(OWNER), None);
    }

    #[test]
    fn a_token_that_needs_a_watermark_is_spent_by_the_first_process_that_has_it() {
        let (mut deposits, token) = (Deposits::default(), Token { needs_watermark: true, ..TOKEN });
        deposits.accept(OWNER, token, Box::default());
        for has_token in [false, false, true] {
            deposits.handle_restart(OWNER);
            deposits.handle_question(OWNER, has_token);
            assert_eq!(deposits.reserved_for(OWNER), Some(token));
        }
        deposits.handle_restart(OWNER);
        assert_eq!(deposits.reserved_for(OWNER), None);
    }
}
