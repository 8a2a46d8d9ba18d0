//! Where the settings of a node or a proxy come from: a flag, or else a variable, or else a TOML file.
//!
//! The flags are the one list of them. `--cache-mb` is `RIGHTLINK_CACHE_MB` and `cache-mb = ...` with no more said.

use std::convert::Infallible;
use std::ffi::OsString;
use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use clap::builder::{PathBufValueParser, TypedValueParser};
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};
use rightlink_server::is_wrong_path;
use toml::Value;

use crate::failure::{Exit, Result};
use crate::output::{list, note};

/// The commands that run as services.
const SERVICES: [&str; 2] = ["node", "proxy"];
const CONFIG: &str = "config";
/// The flags that have a variable in every command.
const SHARED: [&str; 3] = ["cluster", "cluster_id", "tls"];
/// The variables of a service that have no flag.
const WITHOUT_FLAG: [&str; 2] = ["log", "io_threads"];
const PREFIX: &str = "RIGHTLINK_";

/// Whether a flag means anything to the service. Every command has some that do not.
fn is_setting(service: &Command, flag: &Arg) -> bool {
    match flag.get_id().as_str() {
        CONFIG | "help" | "timeout" => false,
        "cluster" => service.get_name() == "proxy",
        _ => true,
    }
}

/// Gives the flags their variables, and each service its `--config`.
pub fn extend(program: Command) -> Command {
    let config = Arg::new(CONFIG)
        .long(CONFIG)
        .value_name("FILE")
        .value_parser(clap::value_parser!(PathBuf))
        .help("A TOML file of these settings, named as the flags are. A flag or a variable overrides it");
    let program = program
        .mut_args(|flag| if SHARED.contains(&flag.get_id().as_str()) { with_variable(flag) } else { flag });
    SERVICES.iter().fold(program, |program, name| {
        program.mut_subcommand(name, |service| service.arg(config.clone()).mut_args(with_variable))
    })
}

fn variable_of(setting: &str) -> String {
    format!("{PREFIX}{}", setting.to_uppercase())
}

/// Lets the flag's variable stand in for it. One that is empty counts as unset, since a template leaves it so when it has no value.
fn with_variable(flag: Arg) -> Arg {
    let name = variable_of(flag.get_id().as_str());
    let is_empty = std::env::var(&name).is_ok_and(|value| value.trim().is_empty());
    if is_empty { flag } else { flag.env(name).hide_env_values(true) }
}

/// Refuses a variable whose name is nearly a setting's. Others are left alone, since Kubernetes and users' scripts set
/// variables of their own with the same prefix.
fn refuse_misspelt_variables(program: &Command) -> Result {
    let services = SERVICES.iter().filter_map(|name| program.find_subcommand(name));
    let flags = services.flat_map(Command::get_arguments).map(|flag| flag.get_id().as_str());
    let known: Vec<_> = flags.chain(SHARED).chain(WITHOUT_FLAG).map(variable_of).collect();
    let given = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    for name in given.filter(|name| !known.contains(name)) {
        let slips = |meant: &&String| strsim::damerau_levenshtein(&name.to_uppercase(), meant);
        let near = known.iter().filter(|meant| slips(meant) <= (meant.len() - PREFIX.len() + 1) / 3);
        if let Some(meant) = near.min_by_key(slips) {
            return Err(Exit::BadInput
                .because(format!("{name} is not a setting. Did you mean {meant}? Nothing was changed.")));
        }
    }
    Ok(())
}

/// Reads a value without the blanks around it.
pub fn trimmed(text: &str) -> std::result::Result<String, Infallible> {
    Ok(text.trim().to_owned())
}

/// Returns the parser for a directory that is made if it does not exist. It refuses a name that nobody means to make,
/// since the node would then start on an empty directory beside its real one.
pub fn directory() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| {
        let text = path.to_string_lossy();
        let is_slip = text != text.trim() || text.starts_with(['~', '$', '"', '\'']) || text.contains("${");
        if is_slip && !path.exists() {
            return Err("write the path in full, with no blanks or quotes around it, no `~` and no variable");
        }
        Ok(path)
    })
}

/// Exits if the command line is wrong or asks for help, as `clap` does.
pub fn parse(program: Command) -> Result<ArgMatches> {
    let matches = parse_with_file(program.clone())?;
    if matches.subcommand_name().is_some_and(|name| SERVICES.contains(&name)) {
        refuse_misspelt_variables(&program)?;
    }
    if let Some(("node", node)) = matches.subcommand()
        && node.value_source("cluster") == Some(ValueSource::CommandLine)
        && !node.contains_id("join")
    {
        return Err(Exit::BadInput.because(
            "a node takes its cluster's address with --join, and not with --cluster. Nothing was changed.",
        ));
    }
    Ok(matches)
}

fn parse_with_file(mut program: Command) -> Result<ArgMatches> {
    let mut words: Vec<OsString> = std::env::args_os().collect();
    // What is required may yet be in the file.
    let given = program.clone().ignore_errors(true).try_get_matches_from(&words).ok();
    let service = given.as_ref().and_then(ArgMatches::subcommand).filter(|(name, _)| SERVICES.contains(name));
    let Some(((name, given), path)) =
        service.zip(service.and_then(|(_, given)| given.get_one::<PathBuf>(CONFIG)))
    else {
        return Ok(program.get_matches_from(words));
    };
    program.build();
    let text = fs::read_to_string(path).map_err(|error| {
        let is_wrong =
            is_wrong_path(&error) || matches!(error.kind(), ErrorKind::IsADirectory | ErrorKind::InvalidData);
        if is_wrong { Exit::BadInput } else { Exit::Negative }.because(format!("{}: {error}", path.display()))
    })?;
    let flags = flags_in(&text, program.find_subcommand(name).expect("it was matched"), given);
    words.extend(flags.map_err(|problem| Exit::BadInput.because(format!("{}: {problem}", path.display())))?);
    program.try_get_matches_from(words).map_err(|error| {
        note(format!("With the settings of {}:", path.display()));
        error.exit()
    })
}

/// The file's settings as flags, but for those that were given already.
fn flags_in(text: &str, service: &Command, given: &ArgMatches) -> std::result::Result<Vec<OsString>, String> {
    let table: toml::Table = text.parse().map_err(|error: toml::de::Error| error.to_string())?;
    let settings = || service.get_arguments().filter(|flag| is_setting(service, flag));
    let mut flags = Vec::new();
    for (name, value) in &table {
        let setting = settings().find(|flag| flag.get_long() == Some(name)).ok_or_else(|| {
            format!("`{name}` is not a setting. They are {}.", list(settings().filter_map(Arg::get_long)))
        })?;
        if given.value_source(setting.get_id().as_str()) > Some(ValueSource::DefaultValue) {
            continue;
        }
        let is_switch = !setting.get_action().takes_values();
        for value in value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice) {
            flags.extend(match (value, is_switch) {
                (Value::Boolean(on), true) => on.then(|| format!("--{name}")),
                (_, true) => return Err(format!("`{name}` must be true or false.")),
                (Value::String(text), false) => Some(format!("--{name}={text}")),
                (Value::Integer(number), false) => Some(format!("--{name}={number}")),
                (_, false) => return Err(format!("`{name}` cannot be a {}.", value.type_str())),
            });
        }
    }
    Ok(flags.into_iter().map(OsString::from).collect())
}
