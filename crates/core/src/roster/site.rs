//! What the cluster is to its site: the primary, a standby, or one that has given way.
//!
//! ```text
//!            Pause            Retire             Aim (once saved)
//! Primary ◄────────► Paused ─────────► Retired ──────────────────► Standby ─┐ Aim, Report, Reach
//!  ▲  ▲ │   Resume                      ▲  │                        │   ▲───┘
//!  │  │ └───────────────────────────────┘  │                        │
//!  │  └────────────── Reinstate ───────────┘                        │
//!  └───────────────────────────── Promote ──────────────────────────┘
//! ```
//!
//! A change names the [turn](Turn) that its author saw, and is refused in any other. So commands that overlap or were paused
//! cannot make two histories. Each group's leader logs the roster's [mandate](Mandate), by which its replicas judge every write.

use std::time::Duration;

use rightlink_tree::{Fences, RangeSet, Revision};
use rightlink_wire::{SnapshotId, Stamp, Turn};
use serde::{Deserialize, Serialize};

use super::change::Setting;
use super::{Catalogue, Change, RecoveryNumber, Roster, TableChange};
use crate::{ClusterId, Format, TimeOfDay};

/// Every amendment of the roster carries these texts.
const MAX_TEXT_BYTES: usize = 2048;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    pub role: Role,
    /// How many cut-overs came before its records were the primary's.
    cut_overs: u16,
    /// How often its role has changed, and how many steps it has taken as a standby since.
    era: u16,
    step: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It says what it took over, if it has been a standby.
    Primary(Option<Box<Succession>>),
    /// It refuses clients while a planned cut-over reads its last writes. It resumes unless that has ended by `until`.
    Paused {
        to: ClusterId,
        until: Stamp,
        succession: Option<Box<Succession>>,
    },
    /// Another site has taken over. It `is_saved` once a backup has all its writes.
    Retired {
        to: ClusterId,
        is_saved: bool,
    },
    Standby(Box<Standby>),
}

impl Role {
    pub fn name(&self) -> &'static str {
        match self {
            Role::Primary(_) => "primary",
            Role::Paused { .. } => "paused",
            Role::Retired { .. } => "retired",
            Role::Standby(_) => "standby",
        }
    }
}

impl Default for Role {
    fn default() -> Role {
        Role::Primary(None)
    }
}

/// The backup that a standby follows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub cluster: ClusterId,
    /// This tells it from other backups of that cluster.
    pub began: TimeOfDay,
    /// Where it was last found, for a person to read.
    pub place: String,
}

/// A point of that backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupPoint {
    /// The number of its link in each of the backup's shares.
    pub links: Vec<u64>,
    /// It has every write that was acknowledged before this time.
    pub complete_to: TimeOfDay,
    /// The generation of the backup's cluster then.
    pub generation: u16,
    /// The turn in which that cluster took no writes, if it was read in one. It then has all of them.
    pub closed_in: Option<Turn>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    pub source: Source,
    pub point: BackupPoint,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standby {
    pub source: Source,
    reached: Option<Reached>,
    /// Its records are on their way here, and are those of the point that it has reached if it has none.
    target: Option<Target>,
    /// Why its follower gets no further.
    pub trouble: Option<String>,
}

/// The point at which a standby's clients read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reached {
    pub point: BackupPoint,
    pub snapshot: SnapshotId,
    pub revision: Revision,
    recoveries: RecoveryNumber,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    pub point: BackupPoint,
    /// Whether every record is compared with the backup's. Otherwise only the links after the point that was reached are applied.
    pub is_fill: bool,
    /// The keys that have got there.
    pub done: Vec<Fences>,
    recoveries: RecoveryNumber,
}

/// What a cluster's groups are to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mandate {
    pub turn: Turn,
    pub duty: Duty,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    #[default]
    Serve,
    Refuse,
    /// They take only a follower's writes of this turn, and keep the snapshot at which clients read.
    Mirror(Option<SnapshotId>),
}

impl Mandate {
    /// Whether a write that was made for this turn may take effect.
    #[inline]
    pub fn admits(&self, turn: Turn) -> bool {
        match self.duty {
            Duty::Serve => turn == Turn::FIRST,
            Duty::Refuse => false,
            Duty::Mirror(_) => turn == self.turn,
        }
    }

    pub fn point(&self) -> Option<SnapshotId> {
        if let Duty::Mirror(point) = self.duty { point } else { None }
    }
}

/// What a client with two sites asks of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteStatus {
    pub generation: u16,
    pub is_primary: bool,
    pub is_standby: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SiteChange {
    /// Sets a standby's target, and makes the cluster a standby if it is none. The settings and tables are those of that point.
    Aim {
        source: Source,
        point: BackupPoint,
        is_fill: bool,
        settings: Vec<Setting>,
        tables: Catalogue,
    },
    /// These keys are as the target has them.
    Report(Fences),
    /// All keys are, and this snapshot was opened afterwards.
    Reach(SnapshotId, Revision),
    Trouble(Option<String>),
    Promote,
    /// The machine that takes it dates it.
    Pause {
        to: ClusterId,
        until: Stamp,
    },
    Resume,
    Retire {
        to: ClusterId,
    },
    /// A backup has all that a retired cluster has acknowledged.
    Saved,
    /// A retired cluster is the primary again, on an operator's word that its successor has stopped.
    Reinstate,
}

impl SiteChange {
    /// For how long a planned cut-over that has been killed can keep clients waiting.
    pub const LONGEST_PAUSE: Duration = Duration::from_secs(20);

    pub(super) fn validate(&self) -> Result<(), String> {
        let text = match self {
            SiteChange::Aim { source, settings, .. } => {
                settings.iter().try_for_each(|setting| Change::Set(setting.clone()).validate())?;
                &source.place[..]
            }
            SiteChange::Trouble(Some(text)) => text,
            _ => "",
        };
        (text.len() <= MAX_TEXT_BYTES).then_some(()).ok_or(format!("a text may have {MAX_TEXT_BYTES} bytes"))
    }
}

impl Site {
    /// Of two sites that each say that they are the primary, the one with the greater generation is. The first is 1.
    #[inline]
    pub fn generation(&self) -> u16 {
        self.cut_overs.saturating_add(1)
    }

    #[inline]
    pub fn is_primary(&self) -> bool {
        matches!(self.role, Role::Primary(_))
    }

    pub fn standby(&self) -> Option<&Standby> {
        if let Role::Standby(standby) = &self.role { Some(standby) } else { None }
    }

    pub fn succession(&self) -> Option<&Succession> {
        match &self.role {
            Role::Primary(succession) | Role::Paused { succession, .. } => succession.as_deref(),
            Role::Retired { .. } | Role::Standby(_) => None,
        }
    }

    pub fn status(&self) -> SiteStatus {
        let (is_primary, is_standby) = (self.is_primary(), self.standby().is_some());
        SiteStatus { generation: self.generation(), is_primary, is_standby }
    }

    fn take_role(&mut self, role: Role) {
        (self.role, self.era, self.step) = (role, self.era.saturating_add(1), 0);
    }
}

impl Roster {
    #[inline]
    pub fn site(&self) -> &Site {
        &self.ext.site
    }

    /// The era counts first. So a recovery that goes on from an older roster cannot have the groups give up a later role.
    #[inline]
    pub fn turn(&self) -> Turn {
        match *self.site() {
            Site { era: 0, .. } => Turn::FIRST,
            Site { era, step, .. } => {
                Turn(u64::from(era) << 48 | u64::from(u16::from(self.recoveries())) << 32 | u64::from(step))
            }
        }
    }

    pub fn mandate(&self) -> Mandate {
        let duty = match self.site().role {
            Role::Primary(_) => Duty::Serve,
            Role::Paused { .. } | Role::Retired { .. } => Duty::Refuse,
            Role::Standby(_) => Duty::Mirror(self.reached().map(|reached| reached.snapshot)),
        };
        Mandate { turn: self.turn(), duty }
    }

    /// Returns the point that a standby has reached, unless a recovery may have lost some of its records since.
    pub fn reached(&self) -> Option<&Reached> {
        self.site().standby()?.reached.as_ref().filter(|reached| reached.recoveries == self.recoveries())
    }

    /// Returns a standby's target, on the same condition.
    pub fn target(&self) -> Option<&Target> {
        self.site().standby()?.target.as_ref().filter(|target| target.recoveries == self.recoveries())
    }

    /// Returns the latest time by which records may expire. A standby goes by its point, since the primary's retention may have
    /// been lifted after that. A retired site keeps its late writes until they are saved.
    pub fn expiry_time(&self) -> TimeOfDay {
        match self.site().role {
            Role::Retired { is_saved: false, .. } => TimeOfDay(0),
            Role::Standby(_) => self.reached().map_or(TimeOfDay(0), |reached| reached.point.complete_to),
            _ => TimeOfDay(u64::MAX),
        }
    }

    /// Fails for a setting that a standby takes from its backup, unless this is the primary. A retention may be set again, which
    /// anchors it to the clocks.
    pub(super) fn require_own(&self, setting: &Setting) -> Result<(), String> {
        let is_mirrored = match setting {
            Setting::Retention(Some(new)) => {
                !self.settings.retention.as_ref().is_some_and(|old| old.keeps_same(new))
            }
            Setting::Table(_, TableChange::Retain(id, Some(new))) => {
                !self.retention_of(&id.prefix()).is_some_and(|old| old.keeps_same(new))
            }
            setting => {
                matches!(setting, Setting::Retention(_) | Setting::ParcelIndex(_) | Setting::Table(..))
            }
        };
        let names = matches!(setting, Setting::Revoke(_) | Setting::Reinstate(_));
        let problem = match self.site().role {
            Role::Standby(_) if is_mirrored => {
                "this cluster is a standby, and takes that setting from the primary. Change it there"
            }
            Role::Paused { .. } if is_mirrored || names => {
                "a cut-over is under way. Try again once it has ended"
            }
            Role::Retired { .. } if is_mirrored => "another site has taken over. Change that setting there",
            _ => return Ok(()),
        };
        Err(problem.into())
    }

    pub(super) fn change_site(&mut self, turn: Turn, change: SiteChange) -> Result<(), String> {
        const OVERTAKEN: &str = "another command has changed the site's state meanwhile";
        self.require(Format::V10, "a standby")?;
        if turn != self.turn() {
            return Err(OVERTAKEN.into());
        }
        let (recoveries, has_point, has_target) =
            (self.recoveries(), self.reached().is_some(), self.target().is_some());
        let site = &mut self.ext.site;
        match (&mut site.role, change) {
            (Role::Paused { .. } | Role::Retired { is_saved: false, .. }, SiteChange::Aim { .. }) => {
                return Err("the cluster may have writes that no backup has".into());
            }
            (role, SiteChange::Aim { source, point, is_fill, settings, tables }) => {
                let follows = matches!(role, Role::Standby(standby)
                    if (standby.source.cluster, standby.source.began) == (source.cluster, source.began));
                if !is_fill && (has_target || !has_point || !follows) {
                    return Err(OVERTAKEN.into());
                }
                site.cut_overs = site.cut_overs.max(point.generation.saturating_sub(1));
                let target = Some(Target { point, is_fill, done: Vec::new(), recoveries });
                if let Role::Standby(standby) = role {
                    (standby.source, standby.target) = (source, target);
                    // Writes for a target that is given up must not land after their keys have been compared.
                    site.step += u32::from(is_fill);
                } else {
                    site.take_role(Role::Standby(Box::new(Standby {
                        source,
                        reached: None,
                        target,
                        trouble: None,
                    })));
                }
                self.ext.tables = tables;
                settings.into_iter().try_for_each(|setting| self.set(setting))?;
            }
            (Role::Standby(standby), SiteChange::Report(keys)) if has_target => {
                let done = &mut standby.target.as_mut().expect("it has one").done;
                let mut all = RangeSet::default();
                done.iter().chain([&keys]).for_each(|keys| all.insert(keys));
                *done = all.iter().collect();
            }
            (Role::Standby(standby), SiteChange::Reach(snapshot, revision)) if has_target => {
                let point = standby.target.take().expect("it has one").point;
                (standby.reached, standby.trouble) =
                    (Some(Reached { point, snapshot, revision, recoveries }), None);
                site.step += 1;
            }
            (Role::Standby(standby), SiteChange::Trouble(trouble)) => standby.trouble = trouble,
            (Role::Standby(standby), SiteChange::Promote) if has_point && !has_target => {
                let (source, point) =
                    (standby.source.clone(), standby.reached.take().expect("it has one").point);
                site.cut_overs = site.generation();
                site.take_role(Role::Primary(Some(Box::new(Succession { source, point }))));
            }
            (Role::Primary(succession), SiteChange::Pause { to, until }) => {
                let succession = succession.take();
                site.take_role(Role::Paused { to, until, succession });
            }
            (Role::Paused { succession, .. }, SiteChange::Resume) => {
                let succession = succession.take();
                site.take_role(Role::Primary(succession));
            }
            // The groups' duty is the same, so the turn stays, and a link that was read in it is still the last.
            (Role::Paused { .. }, SiteChange::Retire { to }) => {
                site.role = Role::Retired { to, is_saved: false }
            }
            (Role::Primary(_), SiteChange::Retire { to }) => {
                site.take_role(Role::Retired { to, is_saved: false })
            }
            (Role::Retired { is_saved, .. }, SiteChange::Saved) => *is_saved = true,
            (Role::Retired { .. }, SiteChange::Reinstate) => {
                site.cut_overs = site.generation().saturating_add(1);
                site.take_role(Role::Primary(None));
            }
            _ => return Err(OVERTAKEN.into()),
        }
        Ok(())
    }
}
