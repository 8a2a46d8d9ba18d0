//! The primary copies of all nodes, and the log entries that change them: the protocol's `ops`.

use std::sync::Arc;

use rightlink_tree::{Fact, FactMap, Fences, GroupId, Header, Level, Point};

use super::{Flaw, Lazy, Step, key_of};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tree {
    /// By level, and then from left to right. States share the nodes that they have in common.
    nodes: Vec<Arc<Node>>,
    /// With the group that keeps each, oldest first.
    forwarding: Vec<(GroupId, Fact)>,
    errands: Vec<Errand>,
    /// Every fact that has been announced to copies. It is kept only if there are relays to carry it.
    pub news: Vec<Fact>,
    keeps_news: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub header: Header,
    pub home: GroupId,
    pub children: FactMap,
    /// The group that it has been given to, and that has not taken it yet.
    pub bound_for: Option<GroupId>,
    unposted: bool,
    unlinked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Duty {
    Post,
    Relink,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Errand {
    duty: Duty,
    fact: Fact,
    /// The keys that have not been delivered. With none left, the errand is on its way back.
    rest: Option<Fences>,
}

impl Node {
    fn new(header: Header, home: GroupId, children: FactMap) -> Node {
        Node { header, home, children, bound_for: None, unposted: false, unlinked: false }
    }

    pub fn fact(&self) -> Fact {
        self.header.fact(self.home)
    }
}

impl Tree {
    pub fn new(keeps_news: bool) -> Tree {
        let root = Node::new(Header::root(Level::LEAF), GroupId(0), FactMap::default());
        Tree {
            nodes: vec![root.into()],
            forwarding: Vec::new(),
            errands: Vec::new(),
            news: Vec::new(),
            keeps_news,
        }
    }

    pub fn steps(&self, model: &Lazy, steps: &mut Vec<Step>) {
        let groups = || (0..model.groups).map(GroupId);
        for (node, it) in self.nodes.iter().enumerate().filter(|(_, it)| it.header.level <= model.top) {
            if it.bound_for.is_some() {
                steps.push(Step::TakeOver { node });
                continue;
            }
            steps.extend((1..model.keys).map(|cut| Step::Split { node, cut }));
            steps.push(Step::Merge { left: node });
            steps.extend(groups().filter(|&to| to != it.home).map(|to| Step::LetGo { node, to }));
            for (duty, is_due) in [(Duty::Post, it.unposted), (Duty::Relink, it.unlinked)] {
                steps.extend(
                    (is_due && self.errands.len() < model.errands).then_some(Step::Send { node, duty }),
                );
            }
        }
        steps.extend(groups().map(Step::DropForwarding));
        steps.extend(
            (0..self.errands.len()).flat_map(|errand| [Step::Deliver { errand }, Step::Lose { errand }]),
        );
    }

    /// `None` if the step is not possible.
    pub fn take(&mut self, step: Step, flaw: Option<Flaw>) -> Option<()> {
        match step {
            Step::Split { node, cut } => self.split(node, cut)?,
            Step::Merge { left } => self.merge(left, flaw)?,
            Step::LetGo { node, to } => self.let_go(node, to),
            Step::TakeOver { node } => self.take_over(node)?,
            Step::DropForwarding(group) => {
                self.forwarding.remove(self.forwarding.iter().position(|(keeper, _)| *keeper == group)?);
            }
            Step::Send { node, duty } => {
                let fact = self.nodes[node].fact();
                self.errands.push(Errand { duty, rest: Some(fact.fences.clone()), fact });
            }
            Step::Deliver { errand } => self.deliver(errand, flaw)?,
            Step::Lose { errand } => drop(self.errands.remove(errand)),
            Step::Relay { .. } | Step::Search { .. } | Step::Hop => return None,
        }
        // One order for each, so that states which differ in nothing else count as one.
        self.errands.sort_by_key(|errand| (order(&errand.fact), errand.duty == Duty::Post));
        self.forwarding.sort_by_key(|(keeper, _)| *keeper);
        Some(())
    }

    fn split(&mut self, node: usize, cut: u8) -> Option<()> {
        let (whole, cut) = (self.nodes[node].clone(), key_of(cut));
        let Header { level, ref fences, is_root, .. } = whole.header;
        let between_children =
            level == Level::LEAF || whole.children.iter().any(|child| child.fences.low == cut);
        (fences.low < cut && fences.contains(&cut) && between_children).then_some(())?;
        let headers = whole.header.half_split(&[cut], whole.home);
        self.nodes.remove(node);
        if is_root {
            let children = headers.iter().map(|header| header.fact(whole.home)).collect();
            self.insert(Node::new(Header::root(level.above()), whole.home, children));
        }
        for (position, header) in headers.into_iter().enumerate() {
            let children = whole.children.within(&header.fences).collect();
            let unlinked = position == 0 && whole.unlinked;
            self.insert(Node { unposted: !is_root, unlinked, ..Node::new(header, whole.home, children) });
        }
        Some(())
    }

    fn merge(&mut self, at: usize, flaw: Option<Flaw>) -> Option<()> {
        let (left, right) = (self.nodes[at].clone(), self.nodes.get(at + 1)?.clone());
        (right.header.level == Level::LEAF && right.home == left.home && right.bound_for.is_none())
            .then_some(())?;
        let mut header = right.header.clone();
        header.fences.low = left.header.fences.low.clone();
        header.version = match flaw {
            Some(Flaw::MergeKeepsLeftVersion) => left.header.version.next(),
            _ => left.header.version.max(right.header.version).next(),
        };
        self.nodes.drain(at..=at + 1);
        self.insert(Node { header, unposted: true, ..(*left).clone() });
        Some(())
    }

    fn let_go(&mut self, node: usize, to: GroupId) {
        let node = Arc::make_mut(&mut self.nodes[node]);
        node.bound_for = Some(to);
        self.forwarding
            .push((node.home, Fact { version: node.header.version.after_move(), group: to, ..node.fact() }));
    }

    fn take_over(&mut self, node: usize) -> Option<()> {
        let mut node = Arc::unwrap_or_clone(self.nodes.remove(node));
        node.home = node.bound_for.take()?;
        node.header.version = node.header.version.after_move().next();
        (node.unposted, node.unlinked) = (!node.header.is_root, !node.header.fences.low.is_empty());
        self.insert(node);
        Some(())
    }

    fn insert(&mut self, node: Node) {
        if node.header.level > Level::LEAF || node.header.is_root {
            self.announce(node.fact());
            node.children.iter().for_each(|child| self.announce(child.clone()));
        }
        let at = self.nodes.partition_point(|other| order(&other.fact()) < order(&node.fact()));
        self.nodes.insert(at, node.into());
    }

    fn announce(&mut self, fact: Fact) {
        let fact = fact.as_run();
        if self.keeps_news && !self.news.contains(&fact) {
            self.news.push(fact);
            self.news.sort_by_key(order);
        }
    }

    fn deliver(&mut self, errand: usize, flaw: Option<Flaw>) -> Option<()> {
        let Errand { duty, fact, rest } = self.errands.remove(errand);
        let rest = match (duty, rest) {
            (Duty::Post, Some(rest)) => self.post(fact.about(rest), flaw)?,
            (Duty::Relink, Some(_)) => self.relink(&fact, flaw).map(|()| None)?,
            (_, None) => return self.discharge(duty, &fact, flaw),
        };
        self.errands.push(Errand { duty, fact, rest });
        Some(())
    }

    /// Returns the keys that lie beyond the parent's high key, and go on to its right sibling.
    fn post(&mut self, fact: Fact, flaw: Option<Flaw>) -> Option<Option<Fences>> {
        let parent = self.edit(fact.level.above(), Point::At(&fact.fences.low))?;
        let part = fact.clip(&parent.header.fences)?;
        if flaw == Some(Flaw::LastPostWins) {
            parent.children.forget(&part.fences);
        }
        let beyond = fact.fences.without(&part.fences).next();
        if parent.children.merge(&part) {
            self.announce(part);
        }
        Some(beyond.filter(|_| flaw != Some(Flaw::DropsRestOfPost)))
    }

    fn relink(&mut self, fact: &Fact, flaw: Option<Flaw>) -> Option<()> {
        let left = &mut self.edit(fact.level, Point::Below(&fact.fences.low))?.header;
        if left.fences.high.is(&fact.fences.low) {
            left.right = left.right.filter(|_| flaw != Some(Flaw::LastRelinkWins)).max(Some(fact.link()));
        }
        Some(())
    }

    fn discharge(&mut self, duty: Duty, fact: &Fact, flaw: Option<Flaw>) -> Option<()> {
        let node = self.edit(fact.level, Point::At(&fact.fences.low))?;
        let is_told = node.header.version == fact.version || flaw == Some(Flaw::DischargesAnyVersion);
        (node.home == fact.group && is_told).then(|| match duty {
            Duty::Post => node.unposted = false,
            Duty::Relink => node.unlinked = false,
        })
    }

    /// The node over `point`, unless it is between two groups.
    fn edit(&mut self, level: Level, point: Point<'_>) -> Option<&mut Node> {
        let covers = |node: &&mut Arc<Node>| node.header.level == level && node.header.fences.covers(point);
        self.nodes.iter_mut().find(covers).filter(|node| node.bound_for.is_none()).map(Arc::make_mut)
    }
}

/// What searches and the properties ask of the tree.
impl Tree {
    pub fn level(&self, level: Level) -> impl DoubleEndedIterator<Item = &Node> {
        self.nodes.iter().map(Arc::as_ref).filter(move |node| node.header.level == level)
    }

    pub fn facts(&self) -> impl Iterator<Item = Fact> {
        self.nodes.iter().map(|node| node.fact())
    }

    pub fn root(&self) -> Fact {
        self.nodes[self.nodes.len() - 1].fact()
    }

    /// Where the node over `key` went when it last left `group`.
    pub fn forwarding(&self, group: GroupId, level: Level, key: &[u8]) -> Option<&Fact> {
        let kept = self.forwarding.iter().rev().filter(|(keeper, _)| *keeper == group);
        kept.map(|(_, fact)| fact).find(|fact| fact.level == level && fact.fences.contains(key))
    }

    pub fn is_moving(&self, key: u8) -> bool {
        self.nodes.iter().any(|node| node.bound_for.is_some() && node.header.fences.contains(&key_of(key)))
    }

    /// No node has anything left to tell. Old errands may still be under way.
    pub fn is_settled(&self) -> bool {
        self.nodes.iter().all(|node| !node.unposted && !node.unlinked && node.bound_for.is_none())
    }

    pub fn parents_agree(&self) -> bool {
        self.nodes.iter().all(|parent| {
            let Some(below) = parent.header.level.below() else { return true };
            let (truth, fences) =
                (self.level(below).map(Node::fact).collect::<FactMap>(), &parent.header.fences);
            truth.digest(fences) == parent.children.digest(fences)
        })
    }

    pub fn links_agree(&self) -> bool {
        let mut neighbours =
            self.nodes.windows(2).filter(|pair| pair[0].header.level == pair[1].header.level);
        neighbours.all(|pair| pair[0].header.right.is_some_and(|link| link.group == pair[1].home))
    }

    pub fn has_post_across_parents(&self) -> bool {
        self.parents_of_posts().any(|(parent, fact)| !parent.header.fences.encloses(&fact.fences))
    }

    pub fn has_overtaken_post(&self) -> bool {
        self.parents_of_posts().any(|(parent, fact)| {
            parent.children.overlapping(&fact.fences).any(|known| known.version > fact.version)
        })
    }

    fn parents_of_posts(&self) -> impl Iterator<Item = (&Node, &Fact)> {
        let posts = self.errands.iter().filter(|errand| errand.duty == Duty::Post && errand.rest.is_some());
        posts.filter_map(|Errand { fact, .. }| {
            let parent =
                self.level(fact.level.above()).find(|node| node.header.fences.contains(&fact.fences.low));
            Some((parent?, fact))
        })
    }
}

fn order(fact: &Fact) -> impl Ord + use<> {
    (fact.level, fact.fences.low.clone(), fact.version)
}
