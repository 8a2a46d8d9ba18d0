//! `rightlink bench`

use rightlink_bench::{Args, BenchError};

use crate::failure::{Exit, Result};
use crate::output::{self, count};
use crate::runtime::block_on;
use crate::target::Target;

pub fn run(target: &Target, args: Args) -> Result {
    // A generator that waits for new memory sends late, and the cluster would get the blame.
    crate::memory::keep_warm(usize::MAX);
    let addresses = if args.large.merge.is_empty() { target.addresses()? } else { Vec::new() };
    let cluster: Vec<String> = addresses.iter().map(ToString::to_string).collect();
    let json = args.json;
    let (binding, tls) = (target.binding()?, target.credentials()?);
    block_on(async { Ok(binding.compare(&addresses, target.timeout, tls.as_ref()).await?) })?;
    let report =
        rightlink_bench::run(&cluster, binding, target.timeout, tls.as_ref(), args).map_err(|error| {
            let exit = match error {
                _ if error.is_bad_input() => Exit::BadInput,
                BenchError::Preload { .. } => Exit::Unknown,
                _ => Exit::Refused,
            };
            exit.because(error)
        })?;
    if json {
        output::line(serde_json::json!(report))?
    } else {
        output::line(&report)?
    }
    match (report.wrong_answers, report.read_back.and_then(|read_back| read_back.gave_up)) {
        (0, None) if report.overall.worst.errors == 0 => Ok(()),
        // Other requests have changed the cluster, and so may some of these.
        (0, None) => {
            Err(Exit::Unknown.because(format!("{} failed.", count(report.overall.worst.errors, "request"))))
        }
        (0, Some(cause)) => {
            Err(Exit::Refused.because(format!("not everything could be read back.\n{cause}")))
        }
        (wrong, _) => {
            Err(Exit::Negative.because(format!("the cluster gave {}.", count(wrong, "wrong answer"))))
        }
    }
}
