//! What `retune top` draws.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use ratatui::crossterm::event::KeyCode;
use ratatui::prelude::*;
use ratatui::widgets::{Block, BorderType, Paragraph, RenderDirection, Row, Sparkline, Table, Wrap};
use retune_client::status::{Decision, DecisionKind, NodeStatus, Status};

use crate::text::bytes;

const OUT_OF_DATE: Duration = Duration::from_secs(3);
const HISTORY: usize = 300;
const PAGE: usize = 20;

type Rank = fn(&Node) -> i64;

const ORDERS: [(&str, Rank); 4] = [
    ("trouble", |node| node.trouble().0),
    ("busy", |node| (node.busy * 100.0) as i64),
    ("stored", |node| node.status.stored_bytes as i64),
    ("name", |_| 0),
];

struct Node {
    status: NodeStatus,
    /// Since the last answer: the fraction of its cores at work, and bytes a second received and sent.
    busy: f64,
    traffic: [f64; 2],
}

pub struct Screen {
    /// Without its nodes.
    status: Status,
    nodes: Vec<Node>,
    why: Vec<Decision>,
    heard: Instant,
    /// Rate, delay in milliseconds, backlog and single copies, newest first.
    history: VecDeque<[u64; 4]>,
    order: usize,
    scroll: usize,
}

impl Screen {
    pub fn new(answer: (Status, Vec<Decision>)) -> Screen {
        let (status, nodes, why, history) = Default::default();
        let mut screen = Screen { status, nodes, why, history, heard: Instant::now(), order: 0, scroll: 0 };
        screen.update(answer);
        screen
    }

    pub fn update(&mut self, (mut status, why): (Status, Vec<Decision>)) {
        let before: HashMap<_, _> = self.nodes.iter().map(|it| (&it.status.name, &it.status)).collect();
        let nodes = status.nodes.drain(..).map(|node| Node::new(before.get(&node.name).copied(), node));
        self.nodes = nodes.collect();
        let run = status.run.clone().unwrap_or_default();
        let (rate, delay) = (run.ingest_rate as u64, (run.delay_seconds * 1e3) as u64);
        self.history.push_front([rate, delay, run.backlog_bytes, status.single_copies]);
        self.history.truncate(HISTORY);
        (self.status, self.why, self.heard) = (status, why, Instant::now());
    }

    pub fn press(&mut self, key: KeyCode) {
        match key {
            KeyCode::Char('s') => (self.order, self.scroll) = ((self.order + 1) % ORDERS.len(), 0),
            KeyCode::Up => self.scroll = self.scroll.saturating_sub(1),
            KeyCode::PageUp => self.scroll = self.scroll.saturating_sub(PAGE),
            KeyCode::Down => self.scroll += 1,
            KeyCode::PageDown => self.scroll += PAGE,
            _ => {}
        }
    }

    pub fn draw(&mut self, frame: &mut Frame) {
        let news = self.news();
        let width = usize::from(frame.area().width).max(1);
        let height = news.iter().map(|line| line.width().div_ceil(width)).sum::<usize>().min(10) as u16;
        let heights = [1, 5, height].map(Constraint::Length).into_iter();
        let layout = Layout::vertical(heights.chain([Constraint::Fill(1), Constraint::Length(1)]));
        let [heading, figures, middle, nodes, keys] = layout.areas(frame.area());
        frame.render_widget(self.heading(), heading);
        self.draw_figures(frame, figures);
        frame.render_widget(Paragraph::new(news).wrap(Wrap { trim: true }), middle);
        self.draw_nodes(frame, nodes);
        frame.render_widget(format!("q quit   s sort (by {})   ↑↓ scroll", ORDERS[self.order].0).dim(), keys);
    }

    fn heading(&self) -> Line<'_> {
        let (status, silence) = (&self.status, self.heard.elapsed());
        if silence > OUT_OF_DATE {
            let words =
                format!("out of date: no leading controller has answered for {} s", silence.as_secs());
            return words.red().bold().reversed().into();
        }
        let up = self.nodes.iter().filter(|node| node.status.state == "up").count();
        let mut facts = format!("  {up} of {} nodes up", self.nodes.len());
        if let Some(run) = &status.run {
            let (tuner, program) = (if run.tuning { "on" } else { "paused" }, &run.program);
            facts += &format!(" · epoch {} · tuner {tuner} · {program}", status.epoch);
        }
        if !status.confirmed {
            facts += " · unconfirmed";
        }
        let colour = if status.state == "halted" { Color::Red } else { Color::Green };
        Line::from(vec!["retune ".bold(), status.state.as_str().fg(colour).bold(), facts.into()])
    }

    fn draw_figures(&self, frame: &mut Frame, area: Rect) {
        let [rate, delay, backlog, single] = self.history[0];
        let is_stale = self.status.stale_nodes > 0 && self.status.run.is_some();
        let single = format!("{single}{}", if is_stale { " or more" } else { "" });
        let figures = [
            ("rate", format!("{}/s", bytes(rate)), Color::Green),
            ("delay", format!("{:.1} s", delay as f64 / 1e3), Color::Blue),
            ("backlog", bytes(backlog), Color::Magenta),
            ("single copies", single, Color::Yellow),
        ];
        let areas: [Rect; 4] = Layout::horizontal([Constraint::Fill(1); 4]).areas(area);
        for (index, (name, value, colour)) in figures.into_iter().enumerate() {
            let title = Line::from(vec![format!(" {name} ").into(), value.bold(), " ".into()]);
            let border = Block::bordered().border_type(BorderType::Rounded).title(title);
            let chart = Sparkline::default().data(self.history.iter().map(|moment| moment[index]));
            let chart = chart.direction(RenderDirection::RightToLeft).fg(colour).block(border);
            frame.render_widget(chart, areas[index]);
        }
    }

    fn news(&self) -> Vec<Line<'static>> {
        let waits = self.status.waiting_for.iter().map(|what| format!("waiting for {what}").yellow().into());
        let plans = self.status.run.iter().flat_map(|run| &run.plans);
        let plans = plans.map(|plan| format!("epoch {}: {}", plan.epoch, plan.summary).into());
        let decided = self.why.iter().rfind(|decision| decision.kind != DecisionKind::Stay);
        let decided = decided.map(|it| format!("{:.0} s ago: {}", it.seconds_ago, it.reason).dim().into());
        waits.chain(plans).chain(decided).collect()
    }

    fn draw_nodes(&mut self, frame: &mut Frame, area: Rect) {
        let rank = ORDERS[self.order].1;
        self.nodes.sort_by_cached_key(|it| (Reverse(rank(it)), it.status.name.len(), it.status.name.clone()));
        let room = usize::from(area.height.saturating_sub(1));
        self.scroll = self.scroll.min(self.nodes.len().saturating_sub(room));
        let longest = self.nodes.iter().map(|node| node.status.name.len()).max().unwrap_or(0).clamp(4, 40);
        let headings = ["NODE", "STATE", "SPEED", "SHARE", "BUSY", "QUEUE", "IN/s", "OUT/s", "STORED"];
        let rows = self.nodes.iter().skip(self.scroll).take(room).map(Node::row);
        let table = Table::new(rows, [longest as u16, 14, 5, 6, 5, 5, 9, 9, 9]);
        frame.render_widget(table.header(Row::new(headings).reversed()), area);
    }
}

impl Node {
    fn new(before: Option<&NodeStatus>, status: NodeStatus) -> Node {
        let (old, new) = (&before.unwrap_or(&status).usage, &status.usage);
        let passed = new.clock.saturating_sub(old.clock).as_secs_f64();
        let pace = |amount: f64| if passed > 0.0 { amount / passed } else { 0.0 };
        let busy = pace(new.busy.saturating_sub(old.busy).as_secs_f64()) / status.cores.max(1) as f64;
        let traffic = [
            new.meters.received_bytes.saturating_sub(old.meters.received_bytes),
            new.meters.sent_bytes.saturating_sub(old.meters.sent_bytes),
        ];
        Node { busy: busy.min(1.0), traffic: traffic.map(|count| pace(count as f64)), status }
    }

    /// How bad it is, and in words.
    fn trouble(&self) -> (i64, String) {
        match (self.status.state.as_str(), &self.status.blame) {
            ("down" | "silent", _) => (3, self.status.state.clone()),
            ("up", Some(blame)) => (2, format!("slow {blame}")),
            ("up", None) if self.status.catching_up => (1, "catching up".into()),
            (state, _) => ((state != "up").into(), state.into()),
        }
    }

    fn row(&self) -> Row<'static> {
        let (status, (trouble, state)) = (&self.status, self.trouble());
        let cells = [
            status.name.clone(),
            state,
            status.speed.map_or(String::new(), |speed| format!("{speed:.2}")),
            format!("{:.1}%", status.share * 100.0),
            format!("{:.0}%", self.busy * 100.0),
            status.usage.queue.to_string(),
            bytes(self.traffic[0] as u64),
            bytes(self.traffic[1] as u64),
            bytes(status.stored_bytes),
        ];
        Row::new(cells).fg([Color::Reset, Color::Cyan, Color::Yellow, Color::Red][trouble as usize])
    }
}
