//! How a group learns which proxies are revoked, and so ceases to take their word that a write was applied.

use std::collections::BTreeSet;

use crate::base::ids::proxy_id;
use crate::ops::{Command, Proposals};
use crate::roster::Roster;
use crate::state::{Revoked, Sessions};

/// The leader's half: copies its roster's revoked names into the log.
#[derive(Default)]
pub struct RevocationLog {
    /// The list that this leader last looked at.
    seen: Option<Revoked>,
}

impl RevocationLog {
    /// Proposes the roster's list, unless the group has it. Call this before each write is proposed, so that none is judged by
    /// an older list than its leader had.
    #[inline]
    pub fn catch_up(&mut self, roster: &Roster, sessions: &Sessions, proposals: &mut Proposals) {
        let version = (roster.recoveries(), roster.edition);
        if self.seen.as_ref().is_some_and(|seen| seen.version == version) {
            return;
        }
        let proxies: BTreeSet<_> = roster.settings.revoked.iter().map(|name| proxy_id(name)).collect();
        // The list that was seen last may still be on its way through the log.
        let is_news = self.seen.iter().chain([sessions.revoked()]).any(|list| list.proxies != proxies);
        let list = self.seen.insert(Revoked { version, proxies });
        if is_news {
            proposals.push(&Command::Revoked(list.clone()));
        }
    }
}
