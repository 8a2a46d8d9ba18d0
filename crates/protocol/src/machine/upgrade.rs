//! A machine's part in an upgrade: the format with which its directory is sealed, and the operator's requests.
//!
//! No release opens a directory, or talks to a peer, whose format it cannot read. So it is enough that a machine seals its
//! directory before it stores or sends anything of a newer format. `upgrade finalize` has every machine do that before the
//! roster lets any use the format. A disk that missed this, such as an older copy, is sealed when it hears from a peer.

use rightlink_wire::{FailureKind, Outcome};

use super::Machine;
use super::operator::{Sequel, invalid};
use crate::admin::{AdminReply, UpgradeRequest, UpgradeStatus};
use crate::message::query::Ask;
use crate::roster::Change;
use crate::storage::{Recovered, WatermarkPlace};
use crate::{Format, compat};

/// Returns the format of the mark and the watermark. It is newer than the directory's if that is a copy from before an
/// upgrade, and new marks repeat what these say.
pub(super) fn format_of_marks(recovered: &Recovered) -> Format {
    compat::format_of(&(&recovered.mark, &recovered.watermark))
}

impl Machine {
    /// Returns the format that the machine's directory and greetings must state. If a poll finds it higher than they do,
    /// the driver makes the change durable, and ends the links to peers, before it carries out any effect of that poll.
    pub fn directory_format(&self) -> Format {
        self.env.directory_format()
    }

    /// Takes the format that the directory had at the start, or that of a peer whose envelopes the machine is given.
    pub fn handle_format(&mut self, format: Format) {
        if format > self.directory_format() {
            self.env.identity.rounds.forget_answers();
        }
        self.env.net.cx.sealed = self.env.net.cx.sealed.max(format);
    }

    pub(super) fn upgrade(&mut self, request: UpgradeRequest) -> Result<Sequel, Outcome> {
        match request {
            UpgradeRequest::Status => Ok(Sequel::Reply(AdminReply::Upgrade(self.upgrade_status()))),
            UpgradeRequest::Seal(format) => {
                if let Some(obstacle) =
                    self.obstacle_to_sealing().filter(|_| self.directory_format() < format)
                {
                    return Err(Outcome::failed(FailureKind::Busy, obstacle));
                }
                self.handle_format(format);
                Ok(Sequel::Reply(AdminReply::Done))
            }
            UpgradeRequest::Activate(format) if self.directory_format() < format => {
                Err(invalid(format!("this machine has not sealed its directory with format {format}")))
            }
            UpgradeRequest::Activate(format) => Ok(Sequel::Search(Ask::Roster(Change::Activate(format)))),
        }
    }

    /// Reports how far the machine has come in an upgrade.
    pub fn upgrade_status(&self) -> UpgradeStatus {
        let led = self.replicas.iter().filter(|replica| replica.leads());
        UpgradeStatus {
            release: env!("CARGO_PKG_VERSION").into(),
            obstacle: self.obstacle_to_sealing().map(String::from),
            roster: self.env.format(),
            groups: led.map(|replica| replica.core().state.ledger.format()).min(),
        }
    }

    fn obstacle_to_sealing(&self) -> Option<&'static str> {
        if self.env.health.watermark == WatermarkPlace::Nowhere {
            Some("it keeps no watermark, so restart it with --watermark-dir")
        } else if self.env.roster.recovery().is_some() {
            Some("a recovery is under way, and must be finished first")
        } else {
            None
        }
    }
}
