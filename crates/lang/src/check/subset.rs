//! Parses a file, and refuses syntax outside the subset wherever it is, even in code that never runs.

use std::collections::BTreeSet;

use retune_graph::Diagnostic;
use ruff_python_ast::token::TokenKind;
use ruff_python_ast::visitor::{Visitor, walk_expr, walk_stmt};
use ruff_python_ast::{CmpOp, Expr, ModModule, Operator, Stmt};
use ruff_python_parser::Mode;
use ruff_text_size::{Ranged, TextRange, TextSize};

use super::{Checked, MOST_NESTING, error_at};

/// What is refused, and what to do instead.
type Refusal = Option<(&'static str, &'static str)>;

const USE_A_LOOP: &str = "write a `for` loop over the elements";
const SEE_GUIDE: &str = "docs/written-stages.md lists what a stage may use";

/// The parser takes about 2 kB of stack for each level, and has no limit of its own.
const MAX_PARSER_DEPTH: usize = 4096;
const TOO_DEEP: (&str, &str) = ("nesting this deep", "name some of the parts");

/// Whether the parser could recur too deeply. It goes at most one level down for each token of the expressions that are open.
fn is_too_deep(text: &str) -> bool {
    use TokenKind::*;
    let mut lexer = ruff_python_parser::lexer::lex(text, Mode::Module);
    // The token that closes each open bracket, and the depth just within it.
    let (mut open, mut depth) = (Vec::<(TokenKind, usize)>::new(), 0);
    while depth <= MAX_PARSER_DEPTH {
        let token = lexer.next_token();
        let (closer, within) = open.last().copied().unwrap_or((EndOfFile, 0));
        depth += usize::from(!matches!(token, String | Comment | NonLogicalNewline | Dedent));
        match token {
            EndOfFile => return false,
            Lpar => open.push((Rpar, depth)),
            Lsqb => open.push((Rsqb, depth)),
            Lbrace => open.push((Rbrace, depth)),
            // A comma does not end these. No stage may use them, so they need never close.
            Lambda | Yield => open.push((EndOfFile, depth)),
            For => open.push((In, depth)),
            Comma | Semi | Newline => depth = within,
            _ if token == closer => (depth, _) = (within, open.pop()),
            _ => {}
        }
    }
    true
}

/// Points at the line on which the text becomes too deep to parse.
fn check_depth(text: &str) -> Checked<()> {
    if !is_too_deep(text) {
        return Ok(());
    }
    let starts: Vec<usize> = text.match_indices('\n').map(|(at, _)| at + 1).collect();
    let sound_lines = starts.partition_point(|&end| !is_too_deep(&text[..end]));
    let start = sound_lines.checked_sub(1).map_or(0, |line| starts[line]);
    let place = TextRange::empty(TextSize::new(start as u32));
    Err(error_at(&place, format!("a stage cannot use {}", TOO_DEEP.0), TOO_DEEP.1))
}

pub fn parse(text: &str) -> Checked<ModModule> {
    check_depth(text)?;
    let parsed = ruff_python_parser::parse_module(text);
    let parsed =
        parsed.map_err(|e| error_at(&e.location, e.error.to_string(), "this is not valid Python"))?;
    let mut inspector = Inspector::default();
    inspector.visit_body(&parsed.syntax().body);
    inspector.error.map_or(Ok(parsed.into_syntax()), Err)
}

/// An expression that was written within a string.
pub fn parse_quoted(text: &str) -> Checked<Expr> {
    check_depth(text)?;
    let parsed = ruff_python_parser::parse_expression(text.trim());
    let parsed = parsed.map_err(|error| Diagnostic::new(error.error.to_string()))?.into_expr();
    let mut inspector = Inspector::default();
    inspector.visit_expr(&parsed);
    inspector.error.map_or(Ok(parsed), Err)
}

#[derive(Default)]
struct Inspector {
    depth: usize,
    error: Option<Diagnostic>,
}

impl Inspector {
    fn inspect(&mut self, node: &impl Ranged, refusal: Refusal, walk: impl FnOnce(&mut Self)) {
        let too_deep = (self.depth > MOST_NESTING).then_some(TOO_DEEP);
        match refusal.or(too_deep) {
            _ if self.error.is_some() => {}
            Some((what, help)) => {
                self.error = Some(error_at(node, format!("a stage cannot use {what}"), help))
            }
            None => {
                self.depth += 1;
                walk(self);
                self.depth -= 1;
            }
        }
    }
}

impl Visitor<'_> for Inspector {
    fn visit_stmt(&mut self, statement: &Stmt) {
        self.inspect(statement, refuse_statement(statement, self.depth == 0), |this| {
            walk_stmt(this, statement)
        });
    }

    fn visit_expr(&mut self, expression: &Expr) {
        self.inspect(expression, refuse_expression(expression), |this| walk_expr(this, expression));
    }
}

fn refuse_statement(statement: &Stmt, at_top: bool) -> Refusal {
    Some(match statement {
        Stmt::FunctionDef(_) | Stmt::Import(_) | Stmt::ImportFrom(_) if !at_top => {
            ("a `def` or `import` within a function", "move it to the top of the file")
        }
        Stmt::FunctionDef(def) if def.is_async || def.type_params.is_some() => {
            ("this kind of `def`", SEE_GUIDE)
        }
        Stmt::FunctionDef(def) if def.parameters.vararg.is_some() || def.parameters.kwarg.is_some() => {
            ("`*args` or `**kwargs`", "name each parameter")
        }
        Stmt::FunctionDef(def) if !all_differ(def.parameters.iter().map(|it| it.name().as_str())) => {
            ("two parameters of one name", "rename one")
        }
        Stmt::FunctionDef(_) | Stmt::Import(_) | Stmt::ImportFrom(_) => return None,
        Stmt::Assign(_) | Stmt::AnnAssign(_) => return None,
        Stmt::Expr(statement) if statement.value.is_string_literal_expr() => return None,
        _ if at_top => (
            "this outside a function",
            "a file of stages holds imports, functions and constants; compute a list as `[f(i) for i in range(8)]`",
        ),
        Stmt::For(each) if each.is_async || !each.orelse.is_empty() => ("this kind of `for`", "set a flag"),
        Stmt::While(each) if !each.orelse.is_empty() => ("`else` after a loop", "set a flag"),
        Stmt::AugAssign(assign) if assign.op == Operator::MatMult => ("`@`", USE_A_LOOP),
        Stmt::AugAssign(_) | Stmt::If(_) | Stmt::For(_) | Stmt::While(_) | Stmt::Assert(_) => return None,
        Stmt::Return(_) | Stmt::Break(_) | Stmt::Continue(_) | Stmt::Pass(_) | Stmt::Expr(_) => return None,
        Stmt::Global(_) | Stmt::Nonlocal(_) => ("global variables", "declare a `State` parameter"),
        Stmt::Raise(_) | Stmt::Try(_) => ("exceptions", "use `assert test, \"message\"` to halt the program"),
        _ => ("this kind of statement", SEE_GUIDE),
    })
}

fn refuse_expression(expression: &Expr) -> Refusal {
    let is_membership = |op: &CmpOp| matches!(op, CmpOp::Is | CmpOp::IsNot | CmpOp::In | CmpOp::NotIn);
    Some(match expression {
        Expr::BinOp(binary) if binary.op == Operator::MatMult => ("`@`", USE_A_LOOP),
        Expr::Compare(compare) if compare.ops.iter().any(is_membership) => ("`is` or `in`", "use `==`"),
        Expr::Call(call) if call.arguments.keywords.iter().any(|keyword| keyword.arg.is_none()) => {
            ("`**` in a call", "name each argument")
        }
        Expr::Call(call) if !all_differ(call.arguments.keywords.iter().flat_map(|it| it.arg.as_deref())) => {
            ("two arguments of one name", "remove one")
        }
        Expr::BoolOp(_) | Expr::BinOp(_) | Expr::UnaryOp(_) | Expr::Compare(_) | Expr::If(_) => return None,
        Expr::Call(_) | Expr::Attribute(_) | Expr::Subscript(_) | Expr::Name(_) => return None,
        Expr::NumberLiteral(_) | Expr::BooleanLiteral(_) | Expr::StringLiteral(_) => return None,
        Expr::NoneLiteral(_) | Expr::EllipsisLiteral(_) | Expr::List(_) | Expr::Tuple(_) => return None,
        Expr::Slice(_) => ("slices", USE_A_LOOP),
        Expr::ListComp(_) => return None,
        Expr::SetComp(_) | Expr::DictComp(_) | Expr::Generator(_) => (
            "comprehensions other than lists",
            "write a `for` loop, or outside a function `[f(i) for i in range(8)]`",
        ),
        Expr::Lambda(_) => ("`lambda`", "write a function with `def`"),
        Expr::Dict(_) | Expr::Set(_) => ("dictionaries or sets", "use a list or a table"),
        _ => ("this kind of expression", SEE_GUIDE),
    })
}

fn all_differ<'a>(mut names: impl Iterator<Item = &'a str>) -> bool {
    let mut seen = BTreeSet::new();
    names.all(|name| seen.insert(name))
}
