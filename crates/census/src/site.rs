//! What a cluster is to its site, and how far a standby is behind.

use std::time::Duration;

use humantime::format_duration;
use rightlink_protocol::roster::Role;

use crate::Census;

/// A standby that is further behind has a problem.
const MOST_LAG: Duration = Duration::from_secs(10);

impl Census {
    /// Returns the age of a standby's point, which is what a forced cut-over would lose at most. It compares the two sites' clocks.
    pub fn standby_lag(&self) -> Option<Duration> {
        let complete_to = self.roster.reached()?.point.complete_to;
        Some(self.time_of_day()?.since_1970().saturating_sub(complete_to.since_1970()))
    }

    /// Says what the cluster is, unless it has always been the primary.
    pub fn site_in_words(&self) -> Option<String> {
        Some(match &self.roster.site().role {
            Role::Primary(succession) => {
                format!(
                    "It is the primary, and took over from cluster {}.",
                    succession.as_ref()?.source.cluster
                )
            }
            Role::Paused { to, .. } => format!("It is handing over to cluster {to}."),
            Role::Retired { to, .. } => format!("It has given way to cluster {to}, and refuses clients."),
            Role::Standby(standby) => {
                let lag = self.standby_lag().map(|lag| format!(", {} behind", show(lag)));
                let is_filling = self.roster.target().is_some_and(|target| target.is_fill);
                let filling = if is_filling { ", and is being filled" } else { "" };
                format!(
                    "It is a standby of cluster {}{}{filling}.",
                    standby.source.cluster,
                    lag.unwrap_or_default()
                )
            }
        })
    }

    pub(crate) fn site_problem(&self) -> Option<String> {
        match &self.roster.site().role {
            Role::Primary(_) | Role::Retired { is_saved: true, .. } => None,
            Role::Paused { to, .. } => Some(format!(
                "Clients are refused during a cut-over to cluster {to}. If `rightlink standby promote` has been interrupted, this \
                 cluster serves again by itself."
            )),
            Role::Retired { to, .. } => Some(format!(
                "Cluster {to} has taken over, and this one may have writes that no backup has. Run `rightlink backup TARGET \
                 --incremental` for it, and then `rightlink standby late-writes TARGET`."
            )),
            Role::Standby(standby) => {
                let state = match self.standby_lag() {
                    None => "has no consistent point, so it can neither be read nor take over yet".into(),
                    Some(lag) if lag > MOST_LAG => format!("is {} behind", show(lag)),
                    Some(_) => return None,
                };
                Some(match &standby.trouble {
                    Some(trouble) => format!(
                        "The standby {state}. Its follower last said: {}",
                        crate::words::one_line(trouble)
                    ),
                    None => format!(
                        "The standby {state}. See that `rightlink standby follow {}` is running.",
                        crate::words::one_line(&standby.source.place)
                    ),
                })
            }
        }
    }
}

fn show(lag: Duration) -> String {
    match lag.as_secs() {
        ..60 => format!("{:.1} s", lag.as_secs_f32()),
        seconds => format_duration(Duration::from_secs(seconds)).to_string(),
    }
}
