//! Running a machine or a proxy as a whole process: its logs, signals and panics.

use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::{env, mem, panic, thread};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

use crate::server::Ending;
use crate::{IoThreads, Options, ProxyOptions, ProxyServer, Server, ServerError, Stopper};

/// Lines beyond these are dropped.
const UNWRITTEN_LINES: usize = 1024;

#[derive(Clone, Copy, Debug)]
pub enum LogFormat {
    Text,
    /// One flat object on each line.
    Json,
}

/// Runs a machine until SIGTERM or SIGINT, after which it hands over its groups and returns. The caller
/// must then exit, since that is what closes the files and sockets.
///
/// `RIGHTLINK_LOG` sets the level of the log, and `RIGHTLINK_IO_THREADS` how many threads serve clients
/// whatever the load.
pub fn run(options: Options, log: LogFormat) -> Result<(), ServerError> {
    let (flush_on_drop, signals) = take_over_process(log)?;
    if crate::largest_cache_mb() == Some(options.cache_mb) {
        let cache_mb = options.cache_mb;
        tracing::warn!(
            event = "cache_limited",
            cache_mb,
            "the cgroup's limit on memory allows no larger --cache-mb"
        );
    }
    // The file may be replaced while the node runs, and its path is then no longer to be had.
    let program = env::current_exe();
    let io_threads = io_threads(options.is_small())?;
    let server = Server::open(options, io_threads)?;
    stop_on_signal(signals, server.stopper())?;
    // Closing the disk would wait for it, and it may be hung. It is made to be left at any moment.
    let Ending::Forked = server.serve_then(mem::forget)? else { return Ok(()) };
    drop(flush_on_drop);
    // A new image has no thread or connection that knows the old cluster, and keeps the pid that a supervisor watches.
    let error =
        program.map_or_else(|error| error, |path| Command::new(path).args(env::args_os().skip(1)).exec());
    Err(ServerError::while_trying_to("start again in the new cluster")(error))
}

/// Runs a proxy until SIGTERM or SIGINT, with the same variables as [`run`].
pub fn run_proxy(options: ProxyOptions, log: LogFormat) -> Result<(), ServerError> {
    let (_flush_on_return, signals) = take_over_process(log)?;
    let proxy = ProxyServer::open(options, io_threads(false)?)?;
    stop_on_signal(signals, proxy.stopper())?;
    proxy.serve();
    Ok(())
}

/// Sets up the log and the handling of panics, and begins to hold back signals.
fn take_over_process(log: LogFormat) -> Result<(WorkerGuard, Signals), ServerError> {
    let flush_on_drop = log_to_stderr(log, log_level()?);
    exit_on_panic();
    let signals = Signals::new([SIGTERM, SIGINT, SIGHUP])
        .map_err(ServerError::while_trying_to("listen for signals"))?;
    Ok((flush_on_drop, signals))
}

fn stop_on_signal(mut signals: Signals, stopper: Stopper) -> Result<(), ServerError> {
    let stop = move || {
        for signal in signals.forever() {
            match signal {
                // Tools send it after rotating a log or a certificate, and systemd does not restart a process that it has ended.
                SIGHUP => tracing::info!(
                    "SIGHUP changes nothing: certificates are read every second, and settings at a start"
                ),
                _ => stopper.stop(),
            }
        }
    };
    let thread = thread::Builder::new().name("signals".to_owned()).spawn(stop);
    thread.map(drop).map_err(ServerError::while_trying_to("listen for signals"))
}

/// Four can bring the machine's thread as many unpipelined requests as it can serve.
const MAX_IO_THREADS: usize = 4;

fn io_threads(is_small: bool) -> Result<IoThreads, ServerError> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let usual =
        IoThreads::WhenBusy(if is_small { 0 } else { cores.div_ceil(2).min(cores - 1).min(MAX_IO_THREADS) });
    let parse = |text: &str| text.parse().ok().filter(|&count| count <= 64);
    Ok(variable("RIGHTLINK_IO_THREADS", "a number from 0 to 64", parse)?.map_or(usual, IoThreads::Fixed))
}

fn log_level() -> Result<LevelFilter, ServerError> {
    // The library reads `1` as `error`, which would hide the warnings from somebody who wants to see more.
    let parse = |text: &str| text.parse().ok().filter(|_| text.parse::<usize>().is_err());
    Ok(variable("RIGHTLINK_LOG", "off, error, warn, info, debug or trace", parse)?
        .unwrap_or(LevelFilter::INFO))
}

/// Reads a variable of the environment. One that is empty counts as unset.
fn variable<T>(
    name: &'static str,
    expected: &'static str,
    parse: impl Fn(&str) -> Option<T>,
) -> Result<Option<T>, ServerError> {
    match env::var_os(name).unwrap_or_default().to_string_lossy().trim() {
        "" => Ok(None),
        text => parse(text).map(Some).ok_or(ServerError::BadVariable { name, value: text.into(), expected }),
    }
}

/// On a thread of its own. The machine has most to say when its disk is slow, and that disk may hold the log.
fn log_to_stderr(format: LogFormat, level: LevelFilter) -> WorkerGuard {
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(UNWRITTEN_LINES)
        .thread_name("log")
        .finish(io::stderr());
    let logger = tracing_subscriber::fmt().with_writer(writer).with_max_level(level).with_target(false);
    // A library may warn of every odd frame that a caller sends, so libraries are heard only when debugging.
    let of_libraries = if level > LevelFilter::INFO { level } else { LevelFilter::OFF };
    let targets = Targets::new().with_target("rightlink", level).with_default(of_libraries);
    // A log that cannot be written must not stop the machine, and a caller's own logger is left in place.
    let logger = logger.log_internal_errors(false);
    let _ = match format {
        LogFormat::Text => logger.finish().with(targets).try_init(),
        LogFormat::Json => logger.json().flatten_event(true).finish().with(targets).try_init(),
    };
    guard
}

/// A machine with a dead thread would go on looking alive to its peers. Stopping lets them take over.
fn exit_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        let advice = "this is a bug in Rightlink, and the node has stopped. It is safe to start it again.";
        let _ = writeln!(io::stderr(), "{advice}");
        signal_hook::low_level::exit(101);
    }));
}
