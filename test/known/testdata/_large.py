"""Large builds that cost the builders nothing: all their steps have one identity."""
from _lab import step


def large_recipe(farm, steps, mark):
    same = {f"s{i}": step("echo same > out") for i in range(steps)}
    return farm.recipe(same | {"all": {"inputs": {f"{mark}/{i // 500}/{i}": f"s{i}^out" for i in range(steps)}}})
