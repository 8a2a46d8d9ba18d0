//! Running `rightlink` as a script would.

use std::io::{Seek, Write};
use std::process::Command;

use serde_json::Value;

pub const BINARY: &str = env!("CARGO_BIN_EXE_rightlink");

#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

/// `words` are split at spaces.
pub fn rightlink(words: &str) -> Ran {
    run(
        Command::new(BINARY)
            .env_remove("RIGHTLINK_CLUSTER")
            .env_remove("RIGHTLINK_TLS")
            .args(words.split_whitespace()),
        "",
    )
}

pub fn run(command: &mut Command, input: &str) -> Ran {
    let mut stdin = tempfile::tempfile().unwrap();
    stdin.write_all(input.as_bytes()).and_then(|()| stdin.rewind()).unwrap();
    let output = command.stdin(stdin).output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into());
    Ran { code: output.status.code(), stdout, stderr }
}

impl Ran {
    #[track_caller]
    pub fn succeeds(self) -> String {
        assert_eq!(self.code, Some(0), "{self:#?}");
        self.stdout
    }

    #[track_caller]
    pub fn fails(self, code: i32, complaint: &str) -> Ran {
        assert!(self.code == Some(code) && self.stderr.contains(complaint), "{self:#?}");
        self
    }

    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_str(&self.stdout).unwrap_or_else(|error| panic!("{error}: {self:#?}"))
    }
}

/// A node or a proxy that a test has started by hand. Dropping it kills the process.
pub struct Service(std::process::Child);

impl Service {
    pub fn start(command: &mut Command) -> Service {
        Service(command.stderr(std::process::Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Returns the same command, run by a shell that first sets these `limits`.
pub fn limited(limits: &str, command: &Command) -> Command {
    let mut shell = Command::new("bash");
    shell.args(["-c", &format!(r#"{limits}; exec "$@""#), "bash"]);
    shell.arg(command.get_program()).args(command.get_args());
    shell.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    shell
}
