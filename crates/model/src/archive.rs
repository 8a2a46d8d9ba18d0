//! Commands that change one backup at once, as `crates/cli/src/archive/chain.rs` designs it.
//!
//! Each step is one request to the store, and any command may pause for ever between two. There are no locks and no clocks. A prune
//! either keeps the part of the base that it started from, or writes its own.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Model, Property};

pub const WHOLE: &str = "the newest base has its part, and all links after it";
pub const ONE_HISTORY: &str = "each link that counts follows the link that its writer knew";
pub const TRUTHFUL: &str = "a link that its writer reports is one that counts";

pub const NAME_IS_TAKEN_AGAIN: &str = "a writer makes a link whose name a prune has freed";
pub const PRUNE_IS_OVERTAKEN: &str = "a prune works from a base that another has replaced";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A base holds because it exists, whichever base it was built on.
    HighestBaseHolds,
    LastManifestHolds,
    /// A prune also removes unlisted parts with numbers above its base's.
    RemovesLaterParts,
    /// A writer does not ask whether a base has passed the link that it read.
    TrustsWhatItRead,
    /// Nor whether one has passed the link that it wrote.
    TrustsWhatItWrote,
}

#[derive(Debug)]
pub struct Archive {
    pub copiers: usize,
    pub writers: usize,
    pub pruners: usize,
    /// The backup begins finished, with so many links, unless there are copiers.
    pub links: Number,
    pub flaw: Option<Flaw>,
}

type Number = u8;
type Author = u8;
/// A link or a part is known by its number, and by the command that wrote it.
type File = (Number, Author);

const EARLIER: Author = Author::MAX;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    parts: BTreeSet<File>,
    links: BTreeMap<Number, Author>,
    /// The part of each base that has been committed. The manifest is base 0.
    bases: BTreeMap<Number, File>,
    commands: Vec<Command>,
    /// Only the properties look at these. The history has the author of each link that counts, from link 0.
    history: Vec<Author>,
    has_forked: bool,
    has_lied: bool,
}

/// What a command does next.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Command {
    Copy,
    Finish,
    List,
    ReadTip { base: Number, last: Number },
    ConfirmTip { base: Number, tip: File },
    Append { tip: File },
    ConfirmLink(Number),
    OpenToPrune,
    Merge { base: Number },
    Rebase { base: Number, to: Number, part: File, was_misled: bool },
    OpenToRemove,
    Remove { parts: BTreeSet<File>, links: BTreeSet<Number> },
    Ended,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Step {
    command: Author,
    /// For a merge: its last link, and whether it keeps the base's part.
    merge: Option<(Number, bool)>,
}

impl World {
    fn base(&self) -> Option<(Number, File)> {
        self.bases.last_key_value().map(|(&number, &part)| (number, part))
    }

    fn counts(&self, (number, author): File) -> bool {
        self.history.get(usize::from(number)) == Some(&author)
    }

    fn last(&self) -> Number {
        self.history.len() as Number - 1
    }
}

impl Archive {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn step(&self, world: &mut World, Step { command: me, merge }: Step) -> Option<Command> {
        use Command::*;
        Some(match world.commands[usize::from(me)].clone() {
            Copy => {
                world.parts.insert((0, me));
                Finish
            }
            Finish => {
                if world.bases.is_empty() || self.has(Flaw::LastManifestHolds) {
                    world.bases.insert(0, (0, me));
                }
                Ended
            }
            List => ReadTip { base: world.base()?.0, last: world.last() },
            ReadTip { base, last } if base == last => {
                Append { tip: (last, world.history[usize::from(last)]) }
            }
            ReadTip { base, last } => {
                world.links.get(&last).map_or(List, |&author| ConfirmTip { base, tip: (last, author) })
            }
            ConfirmTip { base, tip } if world.base()?.0 == base || self.has(Flaw::TrustsWhatItRead) => {
                Append { tip }
            }
            Append { tip } if !world.links.contains_key(&(tip.0 + 1)) => {
                world.links.insert(tip.0 + 1, me);
                if tip.0 == world.last() {
                    world.has_forked |= !world.counts(tip);
                    world.history.push(me);
                }
                ConfirmLink(tip.0 + 1)
            }
            ConfirmLink(number) if world.base()?.0 < number || self.has(Flaw::TrustsWhatItWrote) => {
                world.has_lied |= !world.counts((number, me));
                Ended
            }
            ConfirmTip { .. } | Append { .. } | ConfirmLink(_) => Ended,
            OpenToPrune => Merge { base: world.base()?.0 },
            Merge { base } if merge == Some((base, true)) => OpenToRemove,
            Merge { base } => {
                let (to, keeps_part) = merge.filter(|&(to, _)| to > base)?;
                let read: Option<Vec<_>> =
                    (base + 1..=to).map(|number| Some((number, *world.links.get(&number)?))).collect();
                let part = if keeps_part { world.bases[&base] } else { (to, me) };
                world.parts.extend((!keeps_part).then_some(part));
                Rebase { base, to, part, was_misled: !read?.into_iter().all(|link| world.counts(link)) }
            }
            Rebase { base, to, part, was_misled } => {
                let is_free = if self.has(Flaw::HighestBaseHolds) {
                    !world.bases.contains_key(&to)
                } else {
                    world.base()?.0 == base
                };
                if is_free {
                    world.bases.insert(to, part);
                    world.has_forked |= was_misled;
                }
                OpenToRemove
            }
            OpenToRemove => {
                let (base, needed) = world.base()?;
                let is_useless =
                    |part: &File| *part != needed && (part.0 <= base || self.has(Flaw::RemovesLaterParts));
                let links = world.links.range(..=base).map(|(&number, _)| number).collect();
                Remove { parts: world.parts.iter().copied().filter(is_useless).collect(), links }
            }
            Remove { mut parts, mut links } => {
                match links.pop_first() {
                    Some(link) => _ = world.links.remove(&link),
                    None => _ = world.parts.remove(&parts.pop_first()?),
                }
                Remove { parts, links }
            }
            Ended => return None,
        })
    }
}

impl Model for Archive {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let part = (self.copiers == 0).then_some((0, EARLIER));
        let commands = [
            vec![Command::Copy; self.copiers],
            vec![Command::List; self.writers],
            vec![Command::OpenToPrune; self.pruners],
        ];
        vec![World {
            parts: part.into_iter().collect(),
            links: (1..=self.links).map(|number| (number, EARLIER)).collect(),
            bases: part.into_iter().map(|part| (0, part)).collect(),
            commands: commands.concat(),
            history: vec![EARLIER; usize::from(self.links) + 1],
            ..World::default()
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        for (command, next) in (0..).zip(&world.commands) {
            if matches!(next, Command::Merge { .. }) {
                let merges = (0..=world.last()).flat_map(|to| [(to, false), (to, true)]);
                steps.extend(merges.map(|merge| Step { command, merge: Some(merge) }));
            } else {
                steps.push(Step { command, merge: None });
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let (mut world, command) = (world.clone(), usize::from(step.command));
        world.commands[command] = self.step(&mut world, step)?;
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(WHOLE, |_, world| {
                world.base().is_none_or(|(base, part)| {
                    let is_there = |number| {
                        world.links.get(&number).is_some_and(|&author| world.counts((number, author)))
                    };
                    world.parts.contains(&part) && (base + 1..=world.last()).all(is_there)
                })
            }),
            Property::<Self>::always(ONE_HISTORY, |_, world| !world.has_forked),
            Property::<Self>::always(TRUTHFUL, |_, world| !world.has_lied),
            Property::<Self>::sometimes(NAME_IS_TAKEN_AGAIN, |_, world| {
                world.links.iter().any(|(&number, &author)| !world.counts((number, author)))
            }),
            Property::<Self>::sometimes(PRUNE_IS_OVERTAKEN, |_, world| {
                let newest = world.base().map_or(0, |(number, _)| number);
                world
                    .commands
                    .iter()
                    .any(|next| matches!(*next, Command::Rebase { base, .. } if base < newest))
            }),
        ]
    }
}
