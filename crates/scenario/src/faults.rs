//! The commands that break things and mend them.

use std::time::Duration;

use rightlink_protocol::MachineId;
use rightlink_sim::world::{Crash, DiskHealth, Fault, Injury, Strike, TwinDisk, Weather, World};

use crate::cast::Cast;
use crate::line::Line;
use crate::measure::moment;
use crate::{Result, malformed};

pub fn parse(verb: &str, line: &mut Line<'_>, cast: &Cast, world: &mut World) -> Result<Vec<Fault>> {
    let fault = match verb {
        "join" => Fault::Join,
        "reconnect" => Fault::Reconnect,
        "cut" => {
            let (one, direction, other) =
                (cast.parties(line, world)?, line.word()?, cast.parties(line, world)?);
            if direction == "to" { Fault::CutOneWay(one, other) } else { Fault::Cut(one, other) }
        }
        "weather" => Fault::Weather(Weather {
            loss: line.option_or("loss", 0.0)?,
            repeat: line.option_or("repeat", 0.0)?,
            straggle: line.option_or("straggle", 0.0)?,
            longest_delay: Duration::from_millis(line.option_or("delay-ms", 0)?),
        }),
        "at" => ambush(line)?,
        "reboot" => {
            let steps = |id| [Fault::Crash(id, Crash::PowerCut), Fault::Restart(id)];
            return Ok(cast.machines(line, world)?.into_iter().flat_map(steps).collect());
        }
        "wall-clock" => {
            let ahead = 1_000_000 * line.option_or("ahead-s", 0)?;
            return Ok(cast
                .machines(line, world)?
                .into_iter()
                .map(|id| Fault::WallClock(id, ahead))
                .collect());
        }
        "twin" => {
            let fault = of_one_machine(line.word()?)?;
            let on_twin = |id| Fault::OnTwin(id, Box::new(fault(id)));
            return Ok(cast.machines(line, world)?.into_iter().map(on_twin).collect());
        }
        "disk" => {
            let (machines, _is) = (cast.machines(line, world)?, line.word()?);
            let health = disk_health(line.word()?)?;
            return Ok(machines.into_iter().map(|id| Fault::Disk(id, health)).collect());
        }
        _ => {
            let fault = of_one_machine(verb)?;
            return Ok(cast.machines(line, world)?.into_iter().map(fault).collect());
        }
    };
    Ok(vec![fault])
}

fn of_one_machine(verb: &str) -> Result<fn(MachineId) -> Fault> {
    Ok(match verb {
        "crash" => |id| Fault::Crash(id, Crash::Kill),
        "power-cut" => |id| Fault::Crash(id, Crash::PowerCut),
        "restart" => Fault::Restart,
        "pause" => Fault::Pause,
        "suspend" => Fault::Suspend,
        "resume" => Fault::Resume,
        "isolate" => Fault::Isolate,
        "back-up" => Fault::Backup,
        "restore" => |id| Fault::Injure(id, Injury::Restore),
        "restore-with-watermark" => |id| Fault::Injure(id, Injury::RestoreWithWatermark),
        "lose-watermark" => |id| Fault::Injure(id, Injury::LoseWatermark),
        "swap-watermark" => |id| Fault::Injure(id, Injury::SwapWatermark),
        "move-disk" => |id| Fault::Injure(id, Injury::Move),
        "wipe" => |id| Fault::Injure(id, Injury::Wipe),
        "unmount" => |id| Fault::Injure(id, Injury::Unmount),
        "mount" => |id| Fault::Injure(id, Injury::Mount),
        "empty-twin" => |id| Fault::Twin(id, TwinDisk::Empty),
        "copied-twin" => |id| Fault::Twin(id, TwinDisk::Copy),
        "imaged-twin" => |id| Fault::Twin(id, TwinDisk::Image),
        "move-address" => Fault::MoveAddress,
        "scrap-twin" => Fault::ScrapTwin,
        "damage-log" => |id| Fault::Injure(id, Injury::DamageLog),
        "damage-store" => |id| Fault::Injure(id, Injury::DamageStore),
        "damage-pages" => |id| Fault::Injure(id, Injury::DamagePages(1.0)),
        "hang-pages" => |id| Fault::Injure(id, Injury::HangPages(1.0)),
        "release-pages" => |id| Fault::Injure(id, Injury::ReleaseHungPages),
        _ => return Err(malformed(format!("there is no command `{verb}`"))),
    })
}

fn ambush(line: &mut Line<'_>) -> Result<Fault> {
    let moment = moment(line.word()?)?;
    let strike = match line.word()? {
        "crash" => Strike::Crash(Crash::Kill),
        "pause" => Strike::Pause,
        "isolate" => Strike::Isolate,
        other => return Err(malformed(format!("`{other}` cannot be aimed at a moment"))),
    };
    Ok(Fault::Ambush { moment, strike, cuts_short: false })
}

fn disk_health(word: &str) -> Result<DiskHealth> {
    Ok(match word {
        "sound" => DiskHealth::Sound,
        "slow" => DiskHealth::Slow(400),
        "hung" => DiskHealth::Hung,
        "store-hung" => DiskHealth::StoreHung,
        "full" => DiskHealth::NearlyFull,
        "log-full" => DiskHealth::LogFull,
        "exhausted" => DiskHealth::Exhausted,
        _ => return Err(malformed(format!("a disk cannot be `{word}`"))),
    })
}
