"""C70 is fixed only while the tuner is on. This is its own test, with the tuner off."""

import functools

import pytest
from audit_kit import project_tests

import retune

original = project_tests("switches/test_slow_link_with_state")


def judge(bed, monkeypatch, tune):
    monkeypatch.setattr(retune.Cluster, "submit", functools.partialmethod(retune.Cluster.submit, tune=tune))
    original.judge(bed, has_state=True)


@pytest.mark.open_bug("C80", shows=r"\d+ of \d+ outputs came")
def test_output_keeps_up_beside_a_slow_link_with_the_tuner_off(bed, monkeypatch):
    judge(bed, monkeypatch, tune=False)


def test_control_with_the_tuner_on(bed, monkeypatch):
    judge(bed, monkeypatch, tune=True)
