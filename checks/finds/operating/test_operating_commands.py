"""Commands that never return, and HTTP answers that are not as documented."""

import json
import urllib.error
import urllib.request

import numpy as np
import pytest
from operating_kit import COPY, Plant, noise

GAIN = 'frame = 4096\n[inputs]\nx = "f32[lane=16]"\n[tables]\ngains = 1.0\n[stages.gain]\nfrom = "x"\n[outputs]\nout = "gain"\n'


def command_after_a_death(folder, nodes):
    with Plant(folder) as plant:
        plant.start(nodes)
        plant.write("gain.toml", GAIN)
        plant.save("two.npy", np.full(16, 2, np.float32))
        plant.run("submit gain.toml")
        plant.kill("n0")
        status, text = plant.attempt("set gains=two.npy", 100)
        assert status is not None, f"neither carried out nor refused after 100 s: {text}"


@pytest.mark.open_bug("C81")
def test_set_is_answered_when_one_of_two_nodes_is_dead(tmp_path):
    command_after_a_death(tmp_path, 2)


def test_control_set_is_answered_when_one_of_three_is(tmp_path):
    command_after_a_death(tmp_path, 3)


def post(plant, path, body):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        answer = opener.open(f"http://127.0.0.1:{plant.http}{path}", json.dumps(body).encode())
    except urllib.error.HTTPError as failure:
        answer = failure
    return answer.status, answer.read().decode()


def stop_with(folder, body):
    with Plant(folder) as plant:
        plant.start(2)
        plant.write("copy.toml", COPY)
        plant.save("x.npy", noise(4096))
        plant.run("submit copy.toml")
        plant.run("feed x --from x.npy --close")
        answer = post(plant, "/api/stop", body)
        assert answer[0] == 400 and plant.status()["run"], (
            f"the answer was {answer}, and the unread output is gone"
        )


@pytest.mark.open_bug("F39")
def test_a_stop_whose_body_is_a_list_is_refused(tmp_path):
    stop_with(tmp_path, [True])


def test_control_a_stop_with_an_unknown_field_is_refused(tmp_path):
    stop_with(tmp_path, {"now": True})
