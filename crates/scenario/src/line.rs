//! One command: `verb word word option=value => expectation`.

use std::collections::{BTreeMap, VecDeque};
use std::str::FromStr;

use crate::{Result, malformed};

/// The parts that have not yet been taken.
pub struct Line<'a> {
    words: VecDeque<&'a str>,
    options: BTreeMap<&'a str, &'a str>,
    expectation: Option<&'a str>,
}

impl<'a> Line<'a> {
    pub fn new(text: &'a str) -> Line<'a> {
        let (command, expectation) = match text.split_once("=>") {
            Some((command, expectation)) => (command, Some(expectation.trim())),
            None => (text, None),
        };
        let option = |word: &'a str| word.split_once('=').filter(|(_, value)| !value.is_empty());
        let words = command.split_whitespace().filter(|word| option(word).is_none()).collect();
        Line { words, options: command.split_whitespace().filter_map(option).collect(), expectation }
    }

    pub fn word(&mut self) -> Result<&'a str> {
        self.words.pop_front().ok_or_else(|| malformed("a word is missing"))
    }

    pub fn number<T: FromStr>(&mut self) -> Result<T> {
        parse(self.word()?)
    }

    /// The next word, unless it is one of `stops`.
    pub fn word_before(&mut self, stops: &[&str]) -> Option<&'a str> {
        self.words.front().filter(|word| !stops.contains(word))?;
        self.words.pop_front()
    }

    pub fn option(&mut self, name: &str) -> Option<&'a str> {
        self.options.remove(name)
    }

    pub fn option_or<T: FromStr>(&mut self, name: &str, default: T) -> Result<T> {
        self.option(name).map_or(Ok(default), parse)
    }

    pub fn expectation(&mut self) -> Option<&'a str> {
        self.expectation.take()
    }

    /// A misspelt option or a stray expectation would otherwise assert nothing, and say nothing of it.
    pub fn finish(self) -> Result<()> {
        match self.words.into_iter().chain(self.options.into_keys()).chain(self.expectation).next() {
            Some(stray) => Err(malformed(format!("`{stray}` means nothing here"))),
            None => Ok(()),
        }
    }
}

pub fn parse<T: FromStr>(word: &str) -> Result<T> {
    word.parse().map_err(|_| malformed(format!("`{word}` cannot be read")))
}
