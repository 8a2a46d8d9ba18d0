//! How far a cluster has come in an upgrade, by each machine's own account.

use rightlink_census::fleet::for_each;
use rightlink_census::{Census, Fleet, Group};
use rightlink_protocol::Format;
use rightlink_protocol::admin::{AdminReply, AdminRequest, UpgradeRequest, UpgradeStatus};
use rightlink_protocol::roster::Roster;
use rightlink_wire::Address;

use crate::failure::Result;

pub struct Survey {
    pub roster: Roster,
    pub members: Vec<Member>,
    /// The roster's group has no leader, and no majority that could elect one.
    is_roster_stopped: bool,
}

/// One of the machines that the roster lists.
pub struct Member {
    pub address: Address,
    /// What its greeting said that it writes and reads, if it could be reached.
    pub formats: Option<rightlink_wire::Format>,
    /// Its report, or why it gave none.
    pub status: std::result::Result<UpgradeStatus, String>,
}

impl Survey {
    pub async fn take(fleet: &Fleet) -> Result<Survey> {
        let census = Census::take(fleet).await?;
        let is_stopped = |group: &Group| {
            group.is_unavailable()
                && !group.has_majority(|voter| group.is_sound(voter) && !census.lacks_roster_proof(voter))
        };
        let is_roster_stopped =
            census.groups().iter().any(|group| group.id == census.roster.home() && is_stopped(group));
        let roster = census.roster;
        let members = for_each(roster.nodes(), |(_, entry)| Member::ask(fleet, &entry.address)).await;
        Ok(Survey { roster, members, is_roster_stopped })
    }

    /// Whether some machine has parted with the earlier release.
    pub fn has_begun(&self) -> bool {
        self.roster.format() == Format::NEWEST || self.members.iter().any(Member::is_sealed)
    }

    /// Whether the roster is in the newest format, as are all the machines that answer and the groups that they lead.
    pub fn is_finalized(&self) -> bool {
        let mut statuses = self.members.iter().flat_map(|member| &member.status);
        self.roster.format() == Format::NEWEST && statuses.all(|status| status.has_reached(Format::NEWEST))
    }

    /// Returns a sentence for each thing that keeps the roster from moving to the newest format.
    pub fn obstacles(&self) -> Vec<String> {
        let stopped = self
            .is_roster_stopped
            .then(|| "The roster's group is not serving. See `rightlink status`.".into());
        let all = self.members.iter().filter_map(Member::obstacle).chain(stopped);
        all.filter(|_| self.roster.format() < Format::NEWEST).collect()
    }
}

impl Member {
    async fn ask(fleet: &Fleet, address: &Address) -> Member {
        let mut connection = fleet.connect_to_probe(address);
        let status = match connection.call(AdminRequest::Upgrade(UpgradeRequest::Status)).await {
            Ok(AdminReply::Upgrade(status)) => Ok(status),
            Ok(_) => Err("its answer does not fit the question".into()),
            Err(error) => Err(error.reason().into()),
        };
        Member { address: address.clone(), formats: connection.format(), status }
    }

    pub fn runs_earlier_release(&self) -> bool {
        self.formats.is_some_and(|formats| !formats.reads.contains(Format::NEWEST.number()))
    }

    pub fn is_sealed(&self) -> bool {
        self.formats.is_some_and(|formats| formats.writes == Format::NEWEST.number())
    }

    fn obstacle(&self) -> Option<String> {
        let address = &self.address;
        match &self.status {
            _ if self.runs_earlier_release() => {
                Some(format!("{address} runs an earlier release. Restart it with this one."))
            }
            Ok(status) => {
                status.obstacle.as_ref().map(|obstacle| format!("{address} is not ready: {obstacle}."))
            }
            Err(reason) => Some(format!("{address} gives no report: {reason}. Bring it back, or drain it.")),
        }
    }
}
