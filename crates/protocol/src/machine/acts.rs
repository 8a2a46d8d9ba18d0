//! The requests that are served only once they are in the [audit trail](crate::cluster::audit).

use rightlink_tree::Fences;
use rightlink_wire::{Op, Outcome, Request, Scope};

use super::Machine;
use super::operator::invalid;
use crate::admin::{AdminRequest, UpgradeRequest};
use crate::audit::{Act, AuditEntry, RequestKey, key_of_erasure};
use crate::base::deadline::Deadline;
use crate::cluster::audit::Reach;
use crate::ops::tables::scope::confine;
use crate::{ClientId, codec, compat};

/// Only a malformed request asks for a larger act. The longest bounds, or the most depots of a retention, take under 3 KiB.
const MAX_ACT_BYTES: usize = 8 << 10;

impl Machine {
    /// Lists this machine's copy of the audit trail, in which an act may have several entries.
    pub fn audit_trail(&self) -> impl DoubleEndedIterator<Item = &AuditEntry> {
        self.env.audit.entries()
    }

    /// Takes a range delete or an operator's request.
    #[cold]
    pub(super) fn record_and_serve(&mut self, client: ClientId, mut request: Request) {
        match self.act_of(&request) {
            Err(refusal) => self.env.reply(client, request.id, refusal),
            Ok(Some((act, key))) => self.audit_gate.hold(act, key, client, request),
            Ok(None) => self.serve(client, &mut request),
        }
    }

    pub(super) fn poll_audit(&mut self) {
        self.audit_spread.poll(&mut self.env);
        if self.audit_gate.is_idle() {
            return;
        }
        let reach = if self.is_leaving() {
            Reach::Silent
        } else if self.replicas.has_no_majority(&self.env) {
            Reach::CutOff
        } else {
            Reach::Connected
        };
        for (client, mut request, verdict) in self.audit_gate.poll(reach, &mut self.env) {
            match verdict {
                // Its time and its ticket are judged afresh, so the wait cannot make it take effect after a later request.
                Ok(()) => self.serve(client, &mut request),
                Err(failure) => self.env.reply(client, request.id, Outcome::Failed(failure)),
            }
        }
    }

    /// Refuses a request to end or move another's hold. One that has lapsed keeps nothing, so a backup that is carried on under
    /// another certificate may take it, which is recorded as a release.
    fn takeover_by(
        &self,
        asked: &AdminRequest,
        author: Option<&rightlink_wire::Author>,
    ) -> Result<Option<Act>, Outcome> {
        let AdminRequest::PlaceHold { name, place } = asked else { return Ok(None) };
        let roster = &self.env.roster;
        let Some(hold) = roster.hold(name).filter(|hold| hold.is_foreign_to(author)) else { return Ok(None) };
        let is_free = roster.has_lapsed(hold, self.env.clock.read(self.env.now));
        let reason = "the hold is another caller's. An admin can end it with `rightlink release`";
        let act = place.filter(|_| is_free).map(|_| Act::Set(crate::admin::Setting::Release(name.clone())));
        act.map(Some).ok_or_else(|| Outcome::failed(rightlink_wire::FailureKind::Denied, reason))
    }

    /// Returns the act that a request asks for, if any. One that could never be obeyed is refused, and leaves no entry.
    fn act_of(&mut self, request: &Request) -> Result<Option<(Act, Option<RequestKey>)>, Outcome> {
        let Request { op, validity, scope, .. } = request;
        let deadline = Deadline { not_after: validity.not_after, ..Deadline::NONE };
        if let (Op::Write { id, .. }, true) = (op, op.deletes_range()) {
            op.validate().map_err(invalid)?;
            self.unless_withdrawn(false)?;
            self.unless_lapsed(deadline)?;
            // A role is judged by the table that the request names, so only keys of that table have been allowed.
            let mut confined = op.clone();
            if confine(&mut confined, scope, &self.env.roster).is_some() {
                return Ok(None);
            }
            let erasure = if matches!(scope, Scope::Table(_)) { &confined } else { op };
            let keys = erasure.declaration().keys.span().unwrap_or_else(Fences::all);
            let key = id.and_then(key_of_erasure);
            return Ok((!keys.is_empty()).then_some((Act::Erase(keys), key)));
        }
        let Op::Admin(encoded) = op else { return Ok(None) };
        let Ok(asked) = codec::decode(encoded) else { return Ok(None) };
        let act = self.takeover_by(&asked, validity.author())?;
        let Some(act) = act.or_else(|| Act::of(&asked, self.env.me, &self.env.roster)) else {
            return Ok(None);
        };
        // A hold without an author came by no connection, but from a simulation that stages a race.
        if matches!(act, Act::Hold(..)) && validity.author().is_none() {
            return Ok(None);
        }
        if codec::encoded_len(&act) > MAX_ACT_BYTES && !matches!(act, Act::AcceptLoss(_)) {
            return Err(invalid("the request is longer than any of its kind"));
        }
        self.unless_withdrawn(asked.is_for_fork())?;
        // The entry is stored and spread before the request is judged, and an earlier release could not start beside it.
        if !matches!(act, Act::Upgrade(_)) {
            self.env.roster.require(compat::format_of(&act), act.subject()).map_err(invalid)?;
        }
        let attributed = || validity.attribution.as_ref().and_then(|attribution| attribution.command);
        let command = match self.unless_late(asked, deadline, validity.ticket)? {
            AdminRequest::Announce { command, .. } => Some(command),
            // Each speaks for the disk as it is then, so none is a retry of another.
            AdminRequest::Vouch | AdminRequest::VouchForRoster => None,
            // A directory can hold no entry until it is sealed, so this one step comes before its record.
            AdminRequest::Upgrade(seal @ UpgradeRequest::Seal(_)) => self.upgrade(seal).map(|_| None)?,
            // This only tests the seal. Without one, the entry would name a format that the directory cannot hold (bug 566).
            AdminRequest::Upgrade(step @ UpgradeRequest::Activate(_)) => {
                self.upgrade(step).map(|_| attributed())?
            }
            _ => attributed(),
        };
        Ok(Some((act, command.map(|command| (command, 0)))))
    }
}
