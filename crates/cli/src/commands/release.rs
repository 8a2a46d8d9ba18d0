//! `rightlink release`

use rightlink_census::Census;
use rightlink_protocol::admin::Setting;

use super::set;
use crate::failure::{Exit, Result};
use crate::output::note;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// The hold's name, as `rightlink status` shows it
    name: String,
}

pub async fn run(target: &Target, Args { name }: Args) -> Result {
    if !Census::take(&target.fleet()?).await?.roster.lists_hold(&name) {
        return Err(
            Exit::Negative.because(format!("there is no hold `{name}`. `rightlink status` lists them."))
        );
    }
    set::change(target, Setting::Release(name.clone())).await?;
    note(format!("Expiry no longer waits for {name}. If that backup runs again, it takes a new hold."));
    Ok(())
}
