//! A script's file, and one performance of it.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rightlink_sim::catch_panic;
use rightlink_sim::world::Detail;

use crate::line::Line;
use crate::stage::{self, Stage};
use crate::{Flop, Result, malformed};

const DIVIDER: &str = "----\n";
const FAILURE_DECLARATION: &str = "# fails always";

#[derive(Clone)]
pub struct Script {
    pub name: String,
    path: PathBuf,
    story: String,
    /// What stands below the divider.
    pub record: String,
}

pub struct Performance {
    /// The record, or else the command at which it stopped, and why.
    pub result: std::result::Result<String, (String, Flop)>,
    pub trace: String,
}

impl Script {
    /// Every script in `scripts/`, in the order of their names.
    pub fn all() -> io::Result<Vec<Script>> {
        let mut scripts = Vec::new();
        for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("scripts"))? {
            let path = entry?.path();
            if let Some(name) = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".txt")) {
                let text = fs::read_to_string(&path)?;
                let (story, record) = text.split_once(DIVIDER).unwrap_or((&text, ""));
                scripts.push(Script { name: name.into(), story: story.into(), record: record.into(), path });
            }
        }
        scripts.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(scripts)
    }

    pub fn rewrite(&self, record: &str) -> io::Result<()> {
        fs::write(&self.path, format!("{}{DIVIDER}{record}", self.story))
    }

    /// The place of the command that an open bug makes fail, which is the one after a line `# fails always`.
    pub fn expected_failure(&self) -> Option<String> {
        let mut lines = (1..).zip(self.story.lines().map(str::trim));
        lines.find(|(_, text)| *text == FAILURE_DECLARATION)?;
        lines.next().map(|(number, text)| self.place(number, text))
    }

    fn place(&self, line_number: u32, text: &str) -> String {
        format!("{}.txt:{line_number}: {text}", self.name)
    }

    /// The same story, with one more command after the line that sets up its cluster.
    pub fn beginning_with(mut self, command: &str) -> Script {
        let is_setup = |line: &str| line.starts_with("cluster");
        let lines =
            self.story.lines().flat_map(|line| [line].into_iter().chain(is_setup(line).then_some(command)));
        self.story = lines.map(|line| format!("{line}\n")).collect();
        self
    }

    /// The seed decides delays and timers, and must make no difference to the record.
    pub fn play(&self, seed: u64, detail: Detail) -> Performance {
        let lines = (1..).zip(self.story.lines().map(str::trim));
        let mut lines = lines.filter(|(_, text)| !text.is_empty() && !text.starts_with('#'));
        let (mut place, first) = (format!("{}.txt", self.name), lines.next().map_or("", |(_, text)| text));
        let mut stage = match stage::setup(Line::new(first), seed, detail) {
            Ok(setup) => Stage::new(setup),
            Err(flop) => return Performance { result: Err((place, flop)), trace: String::new() },
        };
        let played = catch_panic(|| {
            stage.world.await_groups()?;
            Ok(act(&mut stage, lines, |number, text| place = self.place(number, text)))
        });
        let result = played.unwrap_or_else(|violation| Err(violation.into())).map_err(|flop| (place, flop));
        Performance { result, trace: stage.world.trace.take() }
    }
}

fn act<'a>(
    stage: &mut Stage,
    lines: impl Iterator<Item = (u32, &'a str)>,
    mut on_line: impl FnMut(u32, &str),
) -> Result<String> {
    let (mut record, mut last) = (String::new(), "");
    for (number, text) in lines {
        on_line(number, text);
        stage.world.remark(format_args!("> {text}"));
        if let Some(seen) = stage.perform(text)? {
            let command = text.split("=>").next().unwrap_or(text).trim();
            writeln!(record, "{command:<44} {seen}").expect("in memory");
        }
        last = text;
    }
    if last == "check" { Ok(record) } else { Err(malformed("a script ends with `check`")) }
}
